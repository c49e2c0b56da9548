"""Parsers for values in arguments and CSV cells. Each raises ValueError with the expected syntax."""

import math
import re
from collections.abc import Callable, Sequence

_NUMBER = r"(\d+(?:\.\d*)?|\.\d+)"
_SECONDS_BY_UNIT = {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400, "w": 604800}
_SIZE_PREFIXES = "kmgtp"
_BYTES_PER_TIB = 1 << 40
_MAX_DURATION_S = 315_360_000
_MAX_BARRIER_TIMEOUT_S = 60
MAX_BATCH_SIZE = 1000


def parse_integer(text: str) -> int:
    if not (match := re.fullmatch(r"(\d{1,19})(\.00?)?", text.strip())):
        raise ValueError(f"expected a nonnegative integer without separators, got {text!r}")
    return int(match[1])


def parse_positive_integer(text: str) -> int:
    if (value := parse_integer(text)) == 0:
        raise ValueError("expected an integer of at least 1, got 0")
    return value


def parse_ids(text: str) -> list[int]:
    """Parses "7", "1,2,5" or "10-19"."""
    if re.search(r"(?<![\d,])[1-9]\d{0,2}(,\d{3})*,0\d\d(?!\d)", text):
        raise ValueError(f"the comma in {text!r} is ambiguous; use no thousands separator and no leading zeros")
    ids: list[int] = []
    for part in text.replace(",", " ").split() or [text]:
        match = re.fullmatch(r"(\d+)(?:-(\d+))?", part)
        if not match or not 0 <= int(match[2] or match[1]) - int(match[1]) < MAX_BATCH_SIZE:
            raise ValueError(f"expected an id or an ascending range of up to {MAX_BATCH_SIZE} ids, got {part!r}")
        ids += range(int(match[1]), int(match[2] or match[1]) + 1)
    return ids


def parse_duration(text: str) -> float:
    """Parses "90", "500ms" or "1h30m" into seconds."""
    normalized = text.strip().lower()
    capital_m = re.search(r"[\d.] *M(?![A-Za-z])(.*)", text)
    if capital_m and (not re.search("[hs]", normalized) or re.search("[hdw]", capital_m[1].lower())):
        raise ValueError(f"M in {text!r} could mean minutes or months; use m for minutes, or d for days")
    if re.fullmatch(_NUMBER, normalized):
        normalized += "s"
    term = _NUMBER + r" *(ms|[smhdw]) *"
    seconds = sum(float(number) * _SECONDS_BY_UNIT[unit] for number, unit in re.findall(term, normalized))
    if not re.fullmatch(f"(?:{term})+", normalized) or not 0 < seconds <= _MAX_DURATION_S:
        raise ValueError(f"expected a positive duration of up to 10 years, such as 90, 30s, 1h30m or 7d, got {text!r}")
    return seconds


def parse_ttl(text: str) -> int:
    seconds = parse_duration(text)
    if not math.isclose(seconds, round(seconds)):
        raise ValueError(f"expected a whole number of seconds, got {text!r}")
    return round(seconds)


def parse_barrier_timeout(text: str) -> float:
    if (seconds := parse_duration(text)) > _MAX_BARRIER_TIMEOUT_S:
        raise ValueError(f"expected at most {_MAX_BARRIER_TIMEOUT_S} s, got {text!r}")
    return seconds


def parse_size(text: str) -> int:
    """Parses a byte count. "1T" and "1TiB" are binary, and "1TB" is decimal."""
    normalized = text.strip().lower()
    if match := re.fullmatch(r"(\d+) *b?", normalized):
        return int(match[1])
    if not (match := re.fullmatch(_NUMBER + rf"\s*([{_SIZE_PREFIXES}])(i?b?)", normalized)):
        raise ValueError(f"expected a size such as 1048576, 500GiB or 2TB, got {text!r}")
    multiplier: int = (1000 if match[3] == "b" else 1024) ** (_SIZE_PREFIXES.index(match[2]) + 1)
    return round(float(match[1]) * multiplier)


def parse_weight(text: str) -> float:
    """Parses TiB, or a size with a unit. A decimal comma is accepted unless it could separate thousands."""
    normalized = text.strip().lower()
    if re.match(r"[1-9]\d{0,2},\d{3}(?!\d)", normalized):
        raise ValueError(f"the comma in {text!r} is ambiguous; use a decimal point and no thousands separator")
    normalized = normalized.replace(",", ".")
    if re.fullmatch(_NUMBER + r"(e[+-]?\d{1,2})?", normalized):
        return float(normalized)
    try:
        return parse_size(normalized) / _BYTES_PER_TIB
    except ValueError:
        raise ValueError(f"expected TiB such as 6.82, or a size such as 7.5TB, got {text!r}") from None


def parse_erasure(text: str) -> dict[str, int]:
    if not (match := re.fullmatch(r"(?:k=)?(\d+) *[+,:] *(?:m=)?(\d+)", text.strip())):
        raise ValueError(f"expected K+M, such as 8+3, got {text!r}")
    return {"k": int(match[1]), "m": int(match[2])}


def parse_names(text: str) -> list[str]:
    return [name.strip() for name in text.split(",")]


def make_choice_list_parser(choices: Sequence[str]) -> Callable[[str], list[str]]:
    """Returns a parser for text such as "topology,pools"."""

    def parse_choices(text: str) -> list[str]:
        if not set(names := parse_names(text)) <= set(choices):
            raise ValueError(f"expected any of {', '.join(choices)}, got {text!r}")
        return names

    return parse_choices


def parse_boolean(text: str) -> bool:
    if text.lower() not in ("true", "false"):
        raise ValueError(f"expected true or false, got {text!r}")
    return text.lower() == "true"


def parse_grants(text: str) -> list[tuple[str, str]]:
    """Parses "volumes:rw,images=r"."""
    grants = []
    for part in text.split(","):
        if not (match := re.fullmatch(r"(.+)[:=](r|w|rw)", part.strip())):
            raise ValueError(f"expected POOL:r, POOL:w or POOL:rw, got {part!r}")
        grants.append((match[1], match[2]))
    return grants
