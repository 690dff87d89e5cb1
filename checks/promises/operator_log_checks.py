"""The operator log, against the requests that the operator sent and the answers that it got."""

from collections import defaultdict
from collections.abc import Iterator

from checks.promises.deployment import OPERATOR_NAME
from checks.promises.promise import Results
from checks.promises.record import Exchange, Record

OperationKey = tuple[str, str]  # the kind, and the limit's name or the feeder's id


def check_operations_are_logged(record: Record) -> Results:
    """Each change that an operator made is logged once, under its name, with a true outcome."""
    logged = defaultdict(list)
    for operation in record.operations:
        logged[_get_key(operation)].append(operation)
    for key, request in _iterate_requests(record):
        outcomes = [each["outcome"] for each in logged[key] if each["operator"] == OPERATOR_NAME]
        yield (
            outcomes in _list_true_outcomes(record, request),
            f"{key}: {request.status}, {outcomes}",
        )
    kinds = [each["kind"] for each in record.operations if each["outcome"] == "done"]
    yield "start_model_change" in kinds, "the model change is not logged"


def check_operator_log_is_durable(record: Record) -> Results:
    """The operator log has no gaps, and what a client has read changes only from `unknown`."""
    final = dict(enumerate(record.operations, start=1))
    for each in record.exchanges:
        if each.status == 200 and each.path.startswith("/v1/operations?"):
            for operation in each.response["operations"]:
                is_pending = operation["outcome"] == "unknown"
                keys = operation.keys() - ({"outcome", "error"} if is_pending else set())
                expected = final.get(operation["number"], {})
                changed = [key for key in keys if operation[key] != expected.get(key)]
                yield not changed, f"operation {operation['number']} changed in {changed}"


def check_limits_are_durable(record: Record) -> Results:
    """A limit is in force at the end exactly if the answers say so, and then it is logged."""
    requests = dict(_iterate_requests(record))
    listing = next(each for each in reversed(record.exchanges) if each.path == "/v1/limits")
    names = {limit["name"] for limit in listing.response["limits"]}
    logged_keys = set(map(_get_key, record.operations))
    for (kind, name), request in requests.items():
        if kind != "set_limit":
            continue
        lifting = requests.get(("lift_limit", name))
        if name in names:
            is_correct = not _is_refused(request) and not (lifting and lifting.status == 200)
            is_correct &= (kind, name) in logged_keys
        else:
            is_correct = request.status != 200 or bool(lifting and not _is_refused(lifting))
        yield is_correct, f"limit {name}: PUT got {request.status}, in force: {name in names}"


def _iterate_requests(record: Record) -> Iterator[tuple[OperationKey, Exchange]]:
    """The operator sends each request once, and for each name or feeder only one of a kind."""
    kinds = {"PUT": "set_limit", "DELETE": "lift_limit", "POST": "derate"}
    for each in record.exchanges:
        if each.token == OPERATOR_NAME:
            yield (kinds[each.method], each.path.split("/")[3]), each


def _list_true_outcomes(record: Record, request: Exchange) -> list[list[str]]:
    """An outcome that a node has stored and not yet logged is lost with that node's disk."""
    if request.status != 200 and not _is_refused(request):
        return [[], ["unknown"], ["done"], ["refused"]]
    may_be_lost = any(
        phase.name.startswith("kill nodes") and abs(phase.started_s - request.finished_s) < 2
        for phase in record.phases
    )
    outcomes = [["done"]] if request.status == 200 else [[], ["refused"]]
    return outcomes + [["unknown"]] * (may_be_lost or request.status != 200)


def _is_refused(request: Exchange) -> bool:
    return request.status >= 400 and not request.response["outcome_unknown"]


def _get_key(operation: dict) -> OperationKey:
    arguments = operation["arguments"]
    return operation["kind"], str(arguments.get("name", arguments.get("id")))
