"""API tokens."""

import hashlib
import secrets

from harness.cluster import Cluster


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def create_token(cluster: Cluster, name: str, role: str) -> str:
    """Creates the principal `name` and returns its bearer token."""
    token = secrets.token_urlsafe()
    cluster.apply_command({"type": "token.create", "name": name, "role": role, "token_sha256": hash_token(token)})
    return token
