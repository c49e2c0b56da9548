"""client.toml and the files that it names."""

import os
import re
import ssl
import tomllib
from pathlib import Path
from typing import NamedTuple

from clustermap.errors import ConfigError

DEFAULT_CONFIG_FILE = "/etc/clustermap/client.toml"
_MAX_PEER_PORT = 65533

Address = tuple[str, int]
FilePath = str | os.PathLike[str]


class ClientConfig(NamedTuple):
    """`members` holds peer addresses."""

    cluster_id: str
    members: list[Address]
    ca_file: str
    token_file: str | None


def parse_address(text: object, max_port: int = _MAX_PEER_PORT) -> Address:
    match = re.fullmatch(r"(\[[\w:.%]+\]|(?:[\w-]{1,63}\.)*[\w-]{1,63}\.?):(\d{1,5})", str(text).strip(), re.ASCII)
    if not match or not 1 <= int(match[2]) <= max_port:
        raise ConfigError(f"address {text!r} must be HOST:PORT with a port from 1 to {max_port}")
    return match[1].strip("[]"), int(match[2])


def load_config(config_file: FilePath | None = None) -> ClientConfig:
    """Reads `config_file`, by default $CLUSTERMAP_CONFIG or else DEFAULT_CONFIG_FILE."""
    path = os.path.expanduser(config_file or os.environ.get("CLUSTERMAP_CONFIG") or DEFAULT_CONFIG_FILE)
    if path == DEFAULT_CONFIG_FILE and not os.path.exists(path):
        raise ConfigError(f"cannot access {path}; set --config or CLUSTERMAP_CONFIG to the cluster's client.toml")
    text = read_text(path, "configuration file")
    try:
        return _parse_config(text, str(Path(path).absolute().parent))
    except ValueError as error:
        raise ConfigError(f"{path}: {error}") from error


def load_token(config: ClientConfig, token_file: FilePath | None = None) -> str:
    """Uses the first of `token_file`, $CLUSTERMAP_TOKEN, $CLUSTERMAP_TOKEN_FILE and `config.token_file`."""
    if not token_file and "CLUSTERMAP_TOKEN" in os.environ:
        return os.environ["CLUSTERMAP_TOKEN"]
    path = token_file or os.environ.get("CLUSTERMAP_TOKEN_FILE", config.token_file)
    if not path:
        raise ConfigError("no token: set CLUSTERMAP_TOKEN, CLUSTERMAP_TOKEN_FILE, or token_file in client.toml")
    return read_text(path, "token file")


def create_tls_context(config: ClientConfig) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=config.ca_file)
    except OSError as error:
        raise ConfigError(f"cannot load ca_file {config.ca_file}: {error.strerror}") from error


def read_text(path: FilePath, description: str) -> str:
    try:
        with open(path, encoding="utf-8-sig") as file:
            return file.read()
    except OSError as error:
        raise ConfigError(f"cannot read {description} {path}: {error.strerror}") from error
    except UnicodeError as error:
        raise ConfigError(f"{description} {path} is not UTF-8 text") from error


def _parse_config(text: str, directory: str) -> ClientConfig:
    table = tomllib.loads(text)
    if unknown_keys := table.keys() - ClientConfig._fields:
        raise ValueError(f"unknown key {min(unknown_keys)!r}; a client.toml has {', '.join(ClientConfig._fields)}")
    if not isinstance(table.get("members"), list) or not table["members"]:
        raise ValueError('members must be a nonempty list of "HOST:PORT"')

    def get_string(key: str) -> str:
        if not isinstance(value := table.get(key), str) or not value:
            raise ValueError(f"{key} must be a nonempty string")
        return value

    return ClientConfig(
        get_string("cluster_id"),
        [parse_address(member) for member in table["members"]],
        os.path.join(directory, get_string("ca_file")),
        os.path.join(directory, get_string("token_file")) if "token_file" in table else None,
    )
