"""The OpenAPI 3.1 document, generated from the endpoints and their structs."""

import inspect
from collections.abc import Iterable
from importlib.metadata import version
from typing import Any

import msgspec

from cellvpp.api.endpoint import BINARY_MEDIA_TYPE, JSON_MEDIA_TYPE, Endpoint
from cellvpp.api.schemas import ErrorBody

JsonObject = dict[str, Any]


def create_openapi_document(endpoints: Iterable[Endpoint]) -> JsonObject:
    schemas: JsonObject = {}
    paths: dict[str, JsonObject] = {}
    for endpoint in endpoints:
        operation = _describe_operation(endpoint, schemas)
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = operation
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "cellvpp",
            "version": version("cellvpp"),
            "description": "Any node answers. Export is positive.",
        },
        "paths": paths,
        "components": {
            "schemas": schemas,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_content(content: type | str, schemas: JsonObject) -> JsonObject:
    """Describe a media type or a struct, and add the structs that it refers to to `schemas`."""
    if isinstance(content, str):
        return {content: {"schema": {"type": "string"}}}
    (schema,), components = msgspec.json.schema_components(
        [content], ref_template="#/components/schemas/{name}"
    )
    schemas.update(components)
    return {JSON_MEDIA_TYPE: {"schema": schema}}


def _describe_operation(endpoint: Endpoint, schemas: JsonObject) -> JsonObject:
    parameters_type, body_type = endpoint.get_input_types()
    summary, _, description = (inspect.getdoc(endpoint.handler) or "").partition("\n\n")
    success_content = _describe_content(endpoint.response, schemas)
    operation: JsonObject = {
        "operationId": endpoint.handler.__name__,
        "summary": summary,
        "description": description,
        "security": [{"bearer": [endpoint.permission]}] if endpoint.permission else [],
        "parameters": [
            {
                "name": field.name,
                "in": "path" if f"{{{field.name}}}" in endpoint.path else "query",
                "required": field.required,
                "schema": msgspec.json.schema(field.type),
            }
            for field in msgspec.structs.fields(parameters_type)
        ],
        "responses": {
            "200": {"description": "Success", "content": success_content},
            "default": {"description": "Failure", "content": _describe_content(ErrorBody, schemas)},
        },
    }
    if body_type:
        body_content = _describe_content(
            BINARY_MEDIA_TYPE if body_type is bytearray else body_type, schemas
        )
        operation["requestBody"] = {"required": True, "content": body_content}
    return operation
