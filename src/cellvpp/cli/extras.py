"""The check for a command's optional dependencies."""

from importlib.util import find_spec

from cellvpp.errors import InputError


def check_extra(extra_name: str, *module_names: str) -> None:
    if not all(map(find_spec, module_names)):
        raise InputError(
            f"this command needs the {extra_name} extra: pip install 'cellvpp[{extra_name}]'"
        )
