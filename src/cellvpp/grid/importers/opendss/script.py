"""Execution of an OpenDSS script, one allowlisted statement at a time.

The engine never opens a script. It gets statements rebuilt from their parsed parameters, with full
names, so no abbreviation or positional value can make it write a file or load a library.
"""

import json
import re
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, Final, NamedTuple

import opendssdirect

from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import MAX_FILE_BYTES
from cellvpp.grid.importers.opendss import allowlist
from cellvpp.grid.importers.opendss.arrays import ArrayChecker
from cellvpp.grid.importers.opendss.solved_taps import SolvedTaps
from cellvpp.grid.importers.opendss.syntax import (
    Parameter,
    expand_name,
    name_parameters,
    parse_statements,
    strip_quotes,
)

MAX_INCLUDE_DEPTH: Final = 20
MAX_INCLUDE_COUNT: Final = 10_000
_END_OF_FILE: Final = "\x1a\n"  # Ctrl-Z, which DOS tools append
_NAME: Final = re.compile(r"[\w%@-]*")


class EngineNames(NamedTuple):
    """All that the engine defines, in lower case and in its own order."""

    commands: tuple[str, ...]
    options: tuple[str, ...]
    classes: dict[str, str]  # with the engine's spelling


class _Edit(NamedTuple):
    command: str
    target: str  # as the engine gets it
    object_name: str  # in lower case
    parameters: list[Parameter]
    directory: Path
    location: str


class _StatementError(Exception):
    """A statement that cannot be run. `run_file` adds its location."""


def create_engine() -> Any:
    # This is process-wide. Until it is set, a new context changes the working directory.
    opendssdirect.Basic.AllowChangeDir(False)
    engine = opendssdirect.NewContext()
    engine.Basic.AllowEditor(False)
    engine.Basic.AllowDOScmd(False)
    return engine


@cache
def list_engine_names() -> EngineNames:
    engine = create_engine()
    executive = engine.Executive
    return EngineNames(
        tuple(executive.Command(index + 1).lower() for index in range(executive.NumCommands())),
        tuple(executive.Option(index + 1).lower() for index in range(executive.NumOptions())),
        {name.lower(): name for name in engine.Basic.Classes()},
    )


@cache
def list_properties(element_class: str) -> tuple[str, ...]:
    engine = create_engine()
    engine.Text.Command("new circuit.example")
    with suppress(opendssdirect.DSSException):  # a control reports that it has no target
        engine.Text.Command(f"new {element_class}.example")
    return tuple(name.lower() for name in engine.Element.AllPropertyNames())


class ScriptRunner:
    """Builds a circuit in `engine`, and records by lower-case object name what it withheld."""

    def __init__(self, report_location: Callable[[str], object] = str) -> None:
        """`report_location` learns of each step before the engine runs it."""
        self.engine = create_engine()
        self.solved_taps, self._arrays = SolvedTaps(self.engine), ArrayChecker(self.engine)
        self.location, self._master, self._report_location = "", Path(), report_location
        self.withheld_objects: dict[str, None] = {}  # an ordered set
        self.refused_properties: dict[str, set[str]] = defaultdict(set)
        self.switch_requests: dict[str, dict[str, str]] = defaultdict(dict)  # by property
        self._active_object = ""
        self._early_shape_edits: list[_Edit] = []  # that precede the circuit
        self._directory = Path()
        self._byte_count = self._file_count = self._depth = 0

    def run_master(self, path: Path) -> None:
        self._master = path
        self.set_location()
        self.run_file(path)
        self.set_location()

    def set_location(self, detail: str = "", path: Path | None = None) -> None:
        """Record what an error refers to: a line or an element, or else the whole script."""
        self.location = ", ".join(filter(None, (str(path or self._master), detail)))
        self._report_location(self.location)

    def check_objects(self) -> None:
        """Refuse the objects on which the engine would read beyond an array."""
        location = self.location
        if problem := self._arrays.find_problem(self.set_location):
            raise InputError(f"OpenDSS cannot read {self.location}: {problem}")
        self.set_location(path=Path(location))

    def run_file(self, path: Path) -> None:
        self._byte_count += path.stat().st_size
        self._file_count += 1
        self._depth += 1
        for value, limit, unit in (
            (self._byte_count, MAX_FILE_BYTES, "bytes"),
            (self._file_count, MAX_INCLUDE_COUNT, "files"),
            (self._depth, MAX_INCLUDE_DEPTH, "levels of redirect"),
        ):
            if value > limit:
                raise InputError(f"{path} takes the script past the limit of {limit:,} {unit}")
        self._change_directory(path.absolute().parent)
        # Only comments may hold bytes that are not UTF-8: a statement with one fails to encode.
        with path.open("rb") as binary_file:
            encoding = json.detect_encoding(binary_file.read(4))
        with path.open(encoding=encoding, errors="surrogateescape") as file:
            lines = (line.rstrip(_END_OF_FILE) for line in file)
            for line_number, parameters in parse_statements(lines):
                self.set_location(f"line {line_number}", path)
                try:
                    self._run_statement(parameters)
                except (_StatementError, opendssdirect.DSSException, UnicodeError) as error:
                    location = f"{path}, line {line_number}"
                    cause = "save it as UTF-8" if isinstance(error, UnicodeError) else error
                    raise InputError(f"OpenDSS cannot read {location}: {cause!s:.500}") from error
        self._depth -= 1

    def _run_statement(self, parameters: list[Parameter]) -> None:
        first, *arguments = parameters
        if first.name:  # [class.name.]property=value
            target, _, name = first.name.rpartition(".")
            properties = [Parameter(name, first.token), *arguments]
            self._edit_object("edit", target or self._active_object, properties)
            return
        command = expand_name(strip_quotes(first.token), list_engine_names().commands)
        target = strip_quotes(arguments[0].token) if arguments else ""
        if command in ("new", "edit", "batchedit"):
            self._edit_object(command, target, arguments[1:])
        elif command in ("more", "m", "~"):
            self._edit_object("edit", self._active_object, arguments)
        elif command in ("select", "enable", "disable", "open", "close"):
            self._switch_object(command, target, arguments[1:])
        elif command in ("set", "solve"):
            self._set_options(arguments, is_solve=command == "solve")
        elif command in ("redirect", "compile"):
            self._include_file(target, restores_directory=command == "redirect")
        elif command == "cd":
            self._change_directory(self._resolve_path(target))
        elif command in ("clear", "clearall"):
            self._clear_circuit()
        elif command in allowlist.ACCEPTED_COMMANDS:
            self.check_objects()
            self._send_statement(command, arguments)
        elif command not in allowlist.IGNORED_COMMANDS:
            raise _StatementError(f"the command {command!r} is not supported")

    def _send_statement(self, prefix: str, parameters: list[Parameter]) -> None:
        if name := next((name for name, _ in parameters if not _NAME.fullmatch(name)), None):
            raise _StatementError(f"{name!r} is not a valid parameter name")
        words = (f"{name}={token}" if name else token for name, token in parameters)
        self.engine.Text.Command(" ".join([prefix, *words]))

    def _clear_circuit(self) -> None:
        self.engine.Text.Command("clear")
        self.solved_taps, self._arrays = SolvedTaps(self.engine), ArrayChecker(self.engine)
        for records in (self.withheld_objects, self.refused_properties, self.switch_requests):
            records.clear()
        self._early_shape_edits.clear()

    def _resolve_path(self, name: str) -> Path:
        """As on Windows, a name matches in any letter case, if only one file has it."""
        path = self._directory
        for part in Path(name.replace("\\", "/")).parts:
            entries = () if (path / part).exists() or not path.is_dir() else path.iterdir()
            matches = [entry for entry in entries if entry.name.lower() == part.lower()]
            path = matches[0] if len(matches) == 1 else path / part
        return path

    def _change_directory(self, directory: Path) -> None:
        """Set where scripts and load shapes are read. The engine would create a missing path."""
        if directory.is_dir():
            self._directory = directory
            self.engine.Basic.DataPath(str(directory))

    def _include_file(self, name: str, restores_directory: bool) -> None:
        directory = self._directory
        path = next(filter(Path.is_file, map(self._resolve_path, (name, f"{name}.dss"))), None)
        if path is None:
            raise _StatementError(f"the file {name!r} does not exist in {directory}")
        self.run_file(path)
        if restores_directory:
            self._change_directory(directory)

    def _set_options(self, parameters: list[Parameter], is_solve: bool) -> None:
        for option in name_parameters(parameters, list_engine_names().options):
            self.solved_taps.record_option(option.name, strip_quotes(option.token))
            if option.name == "datapath":
                self._change_directory(self._resolve_path(strip_quotes(option.token)))
            elif option.name in allowlist.ACCEPTED_OPTIONS:
                self._send_statement("set", [option])
            elif option.name not in allowlist.IGNORED_OPTIONS and not _is_inactive(*option):
                raise _StatementError(f"the option {option.name!r} is not supported")
        # A solution changes the circuit only by moving taps and switches.
        if is_solve and (self.engine.RegControls.Count() or self.engine.SwtControls.Count()):
            self.check_objects()
            self._solve_without_protection()
            self.solved_taps.record_solution()

    def _solve_without_protection(self) -> None:
        """The engine lacks the trip settings, and its default pickup of 1 A trips on any load."""
        circuit, element, names = self.engine.Circuit, self.engine.CktElement, []
        for name in circuit.AllElementNames():
            if name.partition(".")[0].lower() in allowlist.PROTECTION_CLASSES:
                circuit.SetActiveElement(name)
                if element.Enabled():
                    element.Enabled(False)
                    names.append(name)
        self.engine.Text.Command("solve")
        for name in names:
            circuit.SetActiveElement(name)
            element.Enabled(True)

    def _select_object(self, target: str) -> str:
        """Make `target` the active object, and return its class."""
        name = target.lower()
        self._active_object = "vsource.source" if name.startswith("circuit.") else name
        element_class, separator, _ = self._active_object.partition(".")
        if not separator or element_class not in list_engine_names().classes or '"' in name:
            raise _StatementError(f"{name!r} is not the class and name of an OpenDSS object")
        return element_class

    def _switch_object(self, command: str, target: str, parameters: list[Parameter]) -> None:
        if _is_passed_to_engine(self._select_object(target)):
            self._send_statement(f'{command} "{self._active_object}"', parameters)

    def _edit_object(self, command: str, target: str, parameters: list[Parameter]) -> None:
        element_class = self._select_object(target)
        if not _is_passed_to_engine(element_class):
            self.solved_taps.record_withheld(self._active_object)
            if command == "new":
                self.withheld_objects[self._active_object] = None
            return
        properties = name_parameters(parameters, list_properties(element_class))
        accepted = [each for each in properties if self._screen_property(element_class, each)]
        if element_class == "transformer" and command != "new":
            self._check_transformer_edit(accepted, is_batch=command == "batchedit")
        name = self._active_object if command == "edit" else target  # `\D` is not `\d`
        edit = _Edit(command, name, self._active_object, accepted, self._directory, self.location)
        if element_class == "loadshape" and not self.engine.Basic.NumCircuits():
            self._early_shape_edits.append(edit)
            return
        self._send_edit(edit)
        if self._early_shape_edits and self.engine.Basic.NumCircuits():
            self._send_early_shapes()

    def _send_edit(self, edit: _Edit) -> None:
        self._send_statement(f'{edit.command} "{edit.target}"', edit.parameters)
        for recorder in (self._arrays, self.solved_taps):
            recorder.record_edit(edit.object_name, edit.parameters, edit.command == "batchedit")

    def _send_early_shapes(self) -> None:
        """Define the shapes that preceded the circuit, without which their arrays have no check."""
        directory = self._directory
        for edit in self._early_shape_edits:
            self.set_location(path=Path(edit.location))
            self._change_directory(edit.directory)
            try:
                self._send_edit(edit)
            except (_StatementError, opendssdirect.DSSException) as error:
                raise InputError(f"OpenDSS cannot read {edit.location}: {error!s:.500}") from error
        self._early_shape_edits.clear()
        self._change_directory(directory)

    def _check_transformer_edit(self, parameters: list[Parameter], is_batch: bool) -> None:
        """The engine crashes if an existing transformer gains phases."""
        for name, token in parameters:
            value = strip_quotes(token).strip().lower()
            if name == "like":
                value = self._get_phase_count(f"transformer.{value}")
            if name in ("phases", "like") and (
                is_batch or value > self._get_phase_count(self._active_object)
            ):
                raise _StatementError("an edit cannot add phases to a transformer")

    def _get_phase_count(self, name: str) -> str:
        self.engine.Circuit.SetActiveElement(name)
        return str(self.engine.CktElement.NumPhases())

    def _screen_property(self, element_class: str, parameter: Parameter) -> bool:
        """Return whether to pass on a property of the active object, and record a refusal."""
        name, value = parameter.name, strip_quotes(parameter.token).strip().lower()
        if element_class not in allowlist.ACCEPTED_PROPERTIES:
            return name in allowlist.LOCATION_PROPERTIES
        keys = name, f"{element_class}.{name}"
        if any(value not in allowlist.ACCEPTED_VALUES.get(key, [value]) for key in keys):
            self.refused_properties[self._active_object].add(f"{name}={value}")
            return False
        if name not in allowlist.ACCEPTED_PROPERTIES[element_class]:
            self.solved_taps.record_withheld(self._active_object, name)
            ignored = allowlist.IGNORED_PROPERTIES_BY_CLASS.get(element_class, ())
            if _is_inactive(f"{element_class}.{name}", parameter.token):
                self.refused_properties.get(self._active_object, set()).discard(name)
            elif name not in ignored and name not in allowlist.IGNORED_PROPERTIES:
                self.refused_properties[self._active_object].add(name)
            return False
        if name == "like" and (copied := self.refused_properties.get(f"{element_class}.{value}")):
            self.refused_properties[self._active_object] |= copied
        elif name in ("action", "normal", "state"):
            if element_class == "loadshape":
                return value.startswith("n")  # `normalize`; the other actions write files
            requests = self.switch_requests[self._active_object]
            requests.setdefault("normal", value)  # as in the engine, which resets a switch to it
            requests[name] = value
        return True


def _is_inactive(name: str, token: str) -> bool:
    pattern = allowlist.INACTIVE_VALUES.get(name)
    return bool(pattern and re.fullmatch(pattern, strip_quotes(token).strip().lower()))


def _is_passed_to_engine(element_class: str) -> bool:
    return element_class in allowlist.ACCEPTED_PROPERTIES or (
        element_class not in allowlist.IGNORED_CLASSES
        and not {"bus1", "buses"}.isdisjoint(list_properties(element_class))
    )
