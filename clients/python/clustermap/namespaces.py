"""Namespaces on the data path. docs/namespaces.md has the rules; `Client.hand_over_namespace` changes the writer."""

import ctypes
from typing import NamedTuple, cast

from clustermap import native
from clustermap.commands import Access
from clustermap.records import NamespaceGrant
from clustermap.subscriber import Subscriber, check_result

__all__ = ["ClientAttachments", "authorize_namespace", "enable_namespaces", "fetch_attachments", "list_attachments"]

_ACCESS_BY_BITS = (None, "r", "w", "rw")
_MAX_ATTACHMENT_COUNT = 128


class ClientAttachments(NamedTuple):
    epoch: int
    attachments: list[NamespaceGrant]


class _AttachmentBuffer:
    """`arguments` are the last three of a function of the C interface that lists attachments."""

    def __init__(self) -> None:
        self._items, self._count = (native.Attachment * _MAX_ATTACHMENT_COUNT)(), ctypes.c_size_t()
        self.arguments = self._items, ctypes.c_size_t(len(self._items)), ctypes.byref(self._count)

    def list_grants(self) -> list[NamespaceGrant]:
        return [
            NamespaceGrant(item.pool_id, item.name.decode(), cast(Access, _ACCESS_BY_BITS[item.access]), item.exclusive)
            for item in self._items[:self._count.value]
        ]


def authorize_namespace(
    subscriber: Subscriber, pool_id: int, namespace: str, access: Access,
    *, name: str, instance_id: str, public_key: str, address: str,
) -> None:
    """Returns only if `subscriber.state` permits the access of the client `name`, whose key the caller has verified.

    `namespace` is empty for an object outside all namespaces. Raises SubscriptionError `unauthenticated`,
    `blocklisted` or `forbidden`.
    """
    credentials = native.ClientCredentials(*(text.encode() for text in (name, instance_id, public_key, address)))
    encoded_name = namespace.encode()
    check_result(
        native.load_library().clustermap_authorize_namespace(
            ctypes.byref(subscriber.get_native_map()), ctypes.byref(credentials), ctypes.c_uint32(pool_id),
            encoded_name, ctypes.c_size_t(len(encoded_name)), _ACCESS_BY_BITS.index(access),
        )
    )


def enable_namespaces(subscriber: Subscriber) -> None:
    """Declares for the following boots that this daemon authorizes each request by `authorize_namespace`."""
    check_result(native.load_library().clustermap_enable_namespaces(subscriber.get_native_client()))


def list_attachments(subscriber: Subscriber, client_name: str) -> list[NamespaceGrant]:
    """By `subscriber.state`. Raises SubscriptionError `missing_section` without the access section."""
    buffer, native_map = _AttachmentBuffer(), ctypes.byref(subscriber.get_native_map())
    check_result(native.load_library().clustermap_list_attachments(native_map, client_name.encode(), *buffer.arguments))
    return buffer.list_grants()


def fetch_attachments(subscriber: Subscriber, timeout_s: float = 30) -> ClientAttachments:
    """Returns this client's own, in the epoch of `subscriber.state` or a later one. It needs no access section."""
    buffer, epoch, min_epoch = _AttachmentBuffer(), ctypes.c_uint64(), subscriber.state.epoch
    arguments = ctypes.c_uint64(min_epoch), ctypes.byref(epoch), *buffer.arguments
    function = native.load_library().clustermap_fetch_attachments
    subscriber.wait_for_result(lambda client: int(function(client, *arguments)), min_epoch, timeout_s)
    return ClientAttachments(epoch.value, buffer.list_grants())
