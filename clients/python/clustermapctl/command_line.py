"""Parsing, help and completion of a command line, from the operation table."""

import argparse
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from clustermapctl.arguments import GLOBAL_OPTIONS, IF_VERSION, REQUEST_ID, WAIT_TIMEOUT
from clustermapctl.completion import FILE_MARKER
from clustermapctl.operation import Argument, Invocation, Operation, UsageError
from clustermapctl.table import DEFAULT_VERBS, NOUN_ALIASES, OPERATIONS, VERB_SYNONYMS

_LEADING_OPTIONS = [*GLOBAL_OPTIONS, IF_VERSION, REQUEST_ID, WAIT_TIMEOUT]
_POSITIONAL_FORMATS = {None: "{}", "?": "[{}]", "+": "{}...", "*": "[{}...]"}
# Precedes a word that is a value whatever its spelling. No argument of a process can contain this character.
_LITERAL_MARKER = "\0"
_EPILOG = """exit codes:
  0 success, 1 local failure, 2 usage, 3 refused, 4 rejected, 5 unavailable,
  6 unknown outcome, 7 not found, 8 barrier not reached,
  9 unhealthy or not safe, 10 fenced instance never seen, 11 imported record missing"""


class _Parser(argparse.ArgumentParser):
    def __init__(self, *arguments: Any, **settings: Any) -> None:
        super().__init__(*arguments, **settings)
        self.options_by_destination: dict[str, tuple[str, object]] = {}

    def error(self, message: str) -> NoReturn:
        raise UsageError(f"{message.replace(_LITERAL_MARKER, '')}; see `{self.prog} --help`")


class _StoreOnceAction(argparse.Action):
    """Refuses a second, different value for a destination, which would silently replace the first."""

    def __call__(self, parser: Any, namespace: Any, parsed: Any, option_string: str | None = None) -> None:
        value = self.const if self.nargs == 0 else parsed
        first_option, first_value = parser.options_by_destination.setdefault(self.dest, (option_string, value))
        if value != first_value and first_option == option_string:
            parser.error(f"{option_string} is repeated with different values, and takes only one")
        if value != first_value:
            parser.error(f"{first_option} and {option_string} exclude each other")
        setattr(namespace, self.dest, value)


def parse_command_line(words: list[str]) -> Invocation:
    """Exits after printing help or the version. Raises UsageError."""
    words = _mark_literals(words)
    indexes = _find_positional_indexes(words, _LEADING_OPTIONS)
    if indexes and words[indexes[0]] in ("help", "version"):
        words = [*words[:indexes[0]], *words[indexes[0] + 1:], f"--{words[indexes[0]]}"]
    name, remaining_words = _split_operation_name(words or ["--help"])
    lists_verbs = bool({"--help", "-h"} & set(remaining_words)) and len(_list_next_words(name)) > 1
    if name in DEFAULT_VERBS and not lists_verbs:
        name = f"{name} {DEFAULT_VERBS[name]}"
    if name not in OPERATIONS:
        _report_incomplete_name(name, remaining_words)
    operation = OPERATIONS[name]
    remaining_words = _normalize_declared_options(remaining_words, [*operation.arguments, *GLOBAL_OPTIONS])
    arguments = [_select_argument_form(argument, remaining_words) for argument in operation.arguments]
    parser = _create_parser(name, arguments, usage=_format_usage(operation), description=operation.summary)
    options = parser.parse_intermixed_args(remaining_words)
    if "wait" in options and "wait_timeout" in parser.options_by_destination:
        options.wait = True
    return Invocation(operation, options, list(OPERATIONS.values()))


def list_completions(words: list[str]) -> list[str]:
    """Returns the candidates for the last of `words`, which may be empty."""
    *typed_words, prefix = words or [""]
    name, remaining_words = _split_operation_name([word for word in typed_words if word != "="])  # Bash splits at "=".
    operation = OPERATIONS.get(name)
    arguments = [*(operation.arguments if operation else []), *GLOBAL_OPTIONS]
    argument = _find_value_option(remaining_words[-1], arguments) if remaining_words else None
    candidates: Sequence[str] = []
    if not argument and prefix.startswith("-"):
        candidates = [option.names[0] for option in arguments if option.is_option]
    elif not argument and operation:
        argument = _find_next_positional(operation, len(_find_positional_indexes(remaining_words, arguments)))
    elif not argument:
        candidates = _list_next_words(name)
    if argument:
        if argument.settings.get("metavar", "").endswith("FILE"):
            return [FILE_MARKER]
        candidates = argument.settings.get("choices", [])
    return [candidate for candidate in candidates if candidate.startswith(prefix)]


def _find_next_positional(operation: Operation, typed_count: int) -> Argument | None:
    positionals = [argument for argument in operation.arguments if not argument.is_option]
    return positionals[typed_count] if typed_count < len(positionals) else None


def _normalize_option(word: str) -> str:
    name, separator, value = word.partition("=")
    return name.replace("_", "-") + separator + value if word.startswith("--") else word


def _mark_literals(words: list[str]) -> list[str]:
    """Marks the words after "--". argparse would parse them as options in its second pass over intermixed arguments."""
    index = words.index("--") if "--" in words else len(words)
    return words[:index] + [_LITERAL_MARKER + word for word in words[index + 1:]]


def _normalize_declared_options(words: list[str], arguments: Sequence[Argument]) -> list[str]:
    """Any other word that starts with "--" is a value, such as a daemon's command line."""
    names = {name for argument in arguments for name in argument.names if argument.is_option}
    names |= {_normalize_option(f"--{argument.destination}") for argument in arguments if not argument.is_option}

    def normalize_word(word: str) -> str:
        name, separator, value = _normalize_option(word).partition("=")
        # argparse deletes a value that is "--".
        return name + separator + _LITERAL_MARKER * (value == "--") + value if name in names else word

    return [normalize_word(word) for word in words]


def _select_argument_form(argument: Argument, words: list[str]) -> Argument:
    """Returns a positional argument as an option if `words` has an option with the name of its field."""
    option_name = _normalize_option(f"--{argument.destination}")
    if argument.is_option or all(word.partition("=")[0] != option_name for word in words):
        return argument
    is_list = argument.settings.get("nargs") in ("+", "*")
    settings = dict(argument.settings, nargs="+" if is_list else None)
    return Argument(option_name, argument.description, **settings)


def _find_value_option(word: str, arguments: Sequence[Argument]) -> Argument | None:
    name = _normalize_option(word)
    return next((item for item in arguments if item.is_option and item.takes_value and name in item.names), None)


def _find_positional_indexes(words: list[str], arguments: Sequence[Argument]) -> list[int]:
    return [
        index
        for index, (previous_word, word) in enumerate(zip(["", *words], words))
        if not word.startswith("-") and not _find_value_option(previous_word, arguments)
    ]


def _split_operation_name(words: list[str]) -> tuple[str, list[str]]:
    """Returns the noun and verb in their canonical spelling, as far as they are given, and the other words."""
    noun, words = _split_first_positional(words, _LEADING_OPTIONS)
    noun = NOUN_ALIASES.get(noun, noun)
    default_operation = OPERATIONS.get(f"{noun} {DEFAULT_VERBS.get(noun)}")
    default_arguments = default_operation.arguments if default_operation else []
    verb, remaining_words = _split_first_positional(words, [*_LEADING_OPTIONS, *default_arguments])
    if noun in OPERATIONS or not verb:
        return noun, words
    for synonym in next((group for group in VERB_SYNONYMS if verb in group), (verb,)):
        if f"{noun} {synonym}" in OPERATIONS:
            return f"{noun} {synonym}", remaining_words
    if default_operation and _find_next_positional(default_operation, 0):
        return default_operation.name, words
    return f"{noun} {verb}", remaining_words


def _split_first_positional(words: list[str], arguments: Sequence[Argument]) -> tuple[str, list[str]]:
    """Returns that word with "-" for "_", or "" if there is none, and the other words."""
    if not (indexes := _find_positional_indexes(words, arguments)):
        return "", words
    word = words[indexes[0]].removeprefix(_LITERAL_MARKER)
    return word.replace("_", "-"), words[:indexes[0]] + words[indexes[0] + 1:]


def _list_next_words(noun: str) -> list[str]:
    """Returns the verbs of `noun`, or all nouns if it is empty."""
    if not noun:
        return list(dict.fromkeys(name.split()[0] for name in OPERATIONS))
    return [name.split()[1] for name in OPERATIONS if name.startswith(f"{noun} ")]


def _report_incomplete_name(name: str, words: list[str]) -> NoReturn:
    noun, _, verb = name.partition(" ")
    next_words = _list_next_words(noun)
    if not next_words:
        raise UsageError(f"unknown command {noun!r}; expected one of: {', '.join(_list_next_words(''))}")
    lines = ["commands:"]
    for word in next_words:
        operation = OPERATIONS.get(f"{noun} {word}".strip())
        lines.append(f"  {word:15}{operation.summary if operation else ', '.join(_list_next_words(word))}")
    usage = f"%(prog)s [OPTION ...] {'VERB' if noun else 'NOUN [VERB]'} [ARGUMENT ...]"
    parser = _create_parser(noun, [], usage=usage, description="\n".join(lines), epilog=_EPILOG)
    parser.parse_known_args(words)
    problem = f"unknown verb {verb!r}" if verb else "incomplete command"
    parser.error(f"{problem}; expected one of: {', '.join(next_words)}")


def _format_usage(operation: Operation) -> str:
    words = ["%(prog)s"]
    for argument in operation.arguments:
        metavar = argument.settings.get("metavar", argument.destination.upper())
        if not argument.is_option:
            words.append(_POSITIONAL_FORMATS[argument.settings.get("nargs")].format(metavar))
        elif argument.settings.get("required"):
            words += [argument.names[0], metavar]
    return " ".join([*words, "[OPTION ...]"])


def _create_parser(name: str, arguments: Sequence[Argument], **settings: Any) -> _Parser:
    parser = _Parser(
        f"clustermapctl {name}".strip(),
        formatter_class=argparse.RawDescriptionHelpFormatter,
        add_help=False,
        allow_abbrev=False,
        **settings,
    )
    for group, members in ((parser, arguments), (parser.add_argument_group("global options"), GLOBAL_OPTIONS)):
        for argument in members:
            argument_settings = dict(argument.settings, help=argument.description)
            if argument.takes_value:
                argument_settings["type"] = _adapt_value_parser(argument.settings.get("type", str))
            if argument.is_option and argument_settings.get("action") in (None, "store_const"):
                argument_settings |= {"action": _StoreOnceAction} | ({} if argument.takes_value else {"nargs": 0})
            if not argument.is_option and "choices" not in argument_settings:
                argument_settings.setdefault("metavar", argument.destination.upper())
            group.add_argument(*argument.names, **argument_settings)
    return parser


def _adapt_value_parser(parse: Callable[[str], object]) -> Callable[[str], object]:
    """argparse shows the message only of an ArgumentTypeError."""

    def parse_value(text: str) -> object:
        text = text.removeprefix(_LITERAL_MARKER)
        try:
            # An unset shell variable must not select a default, such as another cluster or token.
            if not text.encode():
                raise ValueError("the value is empty")
            return parse(text)
        except (ValueError, OverflowError) as error:
            raise argparse.ArgumentTypeError(str(error)) from error

    return parse_value
