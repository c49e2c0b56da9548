"""The typed REST client. docs/python-client.md describes it."""

from collections.abc import Iterator, Sequence
from typing import BinaryIO, Literal, cast

from clustermap import backups, responses
from clustermap.commands import Batch, Command
from clustermap.config import FilePath
from clustermap.errors import BarrierTimeoutError, NotFoundError, RejectedError, RequestError
from clustermap.gateway_connection import Request
from clustermap.responses import Item, Page, Result
from clustermap.transport import MAX_HISTORY_PAGE_SIZE, Transport, encode_body, quote_segment

# Short, because a member that loses quorum reports that only at the end of a poll.
_REPORT_WAIT_S = 10
_MAX_BARRIER_NAME_COUNT = 100
_POLL_WAIT_MS = 2000


def make_handover(pool: str, namespace: str, old_client: str | None, new_client: str) -> Batch:
    """Returns the batch that makes `new_client` the exclusive writer. `old_client` is None if there is no writer."""
    identity = {"pool": pool, "namespace": namespace}
    detachment = {"type": "namespace.detach", **identity, "client": old_client}
    attachment = {"type": "namespace.attach", **identity, "client": new_client, "access": "rw", "exclusive": True}
    return cast(Batch, {"type": "batch", "commands": [attachment] if old_client is None else [detachment, attachment]})


class Client(Transport):
    """Commands, reads and cluster operations. Every method raises a subclass of RequestError on failure."""

    def submit_command(self, command: Command | Batch, request_id: str | None = None) -> Result:
        """Returns only if the command is applied."""
        return cast(Result, self.send_write("POST", "/v1/commands", command, request_id))

    def preview_command(self, command: Command | Batch) -> responses.Preview:
        """Returns the changes that the command would make, and commits nothing."""
        request = Request("POST", "/v1/commands?dry_run=true", encode_body(command))
        return cast(responses.Preview, self.send_request(request))

    def get_result(self, request_id: str) -> Result:
        """Returns an applied or rejected result. NotFoundError is not final: the command may still commit."""
        return cast(Result, self.read_json(f"/v1/commands/{quote_segment(request_id)}"))

    def cancel_command(self, request_id: str) -> Result:
        """Returns the final result: the command's own if it is in the log, and otherwise the error `cancelled`."""
        path = f"/v1/commands/{quote_segment(request_id)}/cancel"
        try:
            return cast(Result, self.send_write("POST", path, request_id=request_id))
        except RejectedError as error:
            return cast(Result, error.response)

    def list_commands(
        self,
        *,
        since: int | str | None = None,
        principal: str | None = None,
        order: Literal["asc", "desc"] = "asc",
        limit: int | None = 100,
    ) -> Page[responses.AuditEntry]:
        """Returns the audit trail from `since`, a log index or an RFC 3339 time."""
        parameters = {"since": since, "principal": principal, "order": order}
        return cast(Page[responses.AuditEntry], self.read_list("/v1/commands", parameters, limit))

    def list_daemons(
        self,
        *,
        host: str | None = None,
        rack: str | None = None,
        site: str | None = None,
        device_class: str | None = None,
        up: bool | None = None,
        is_in: bool | None = None,
        limit: int | None = None,
    ) -> Page[responses.Daemon]:
        parameters = {"host": host, "rack": rack, "site": site, "device_class": device_class, "up": up, "in": is_in}
        return cast(Page[responses.Daemon], self.read_list("/v1/daemons", parameters, limit))

    def get_daemon(self, daemon_id: int, *, count_pgs: bool | None = None) -> Item[responses.Daemon]:
        return cast(Item[responses.Daemon], self.read_json(f"/v1/daemons/{daemon_id}", {"count_pgs": count_pgs}))

    def list_tombstones(self) -> Page[responses.Tombstone]:
        return cast(Page[responses.Tombstone], self.read_list("/v1/tombstones"))

    def get_tombstone(self, daemon_id: int) -> Item[responses.Tombstone]:
        return cast(Item[responses.Tombstone], self.read_json(f"/v1/tombstones/{daemon_id}"))

    def list_checkpoints(self, *, closed: bool | None = None) -> Page[responses.ImportCheckpoint]:
        return cast(Page[responses.ImportCheckpoint], self.read_list("/v1/checkpoints", {"closed": closed}))

    def get_checkpoint(self, import_id: str) -> Item[responses.ImportCheckpoint]:
        return cast(Item[responses.ImportCheckpoint], self.read_json(f"/v1/checkpoints/{quote_segment(import_id)}"))

    def list_pools(self) -> Page[responses.Pool]:
        return cast(Page[responses.Pool], self.read_list("/v1/pools"))

    def get_pool(self, name: str) -> Item[responses.Pool]:
        return cast(Item[responses.Pool], self.read_json(f"/v1/pools/{quote_segment(name)}"))

    def list_clients(
        self, *, pool: str | None = None, host: str | None = None, prefix: str | None = None, limit: int | None = None
    ) -> Page[responses.Client]:
        parameters = {"pool": pool, "host": host, "prefix": prefix}
        return cast(Page[responses.Client], self.read_list("/v1/clients", parameters, limit))

    def get_client(self, name: str) -> Item[responses.Client]:
        return cast(Item[responses.Client], self.read_json(f"/v1/clients/{quote_segment(name)}"))

    def list_namespaces(
        self,
        *,
        pool: str | None = None,
        client: str | None = None,
        namespace: str | None = None,
        limit: int | None = None,
    ) -> Page[responses.Namespace]:
        parameters = {"pool": pool, "client": client, "namespace": namespace}
        return cast(Page[responses.Namespace], self.read_list("/v1/namespaces", parameters, limit))

    def hand_over_namespace(
        self,
        pool: str,
        namespace: str,
        old_client: str | None,
        new_client: str,
        *,
        request_id: str | None = None,
        timeout_s: float = 10,
    ) -> int:
        """Makes `new_client` the exclusive writer, and returns the epoch once no daemon accepts an earlier writer.

        Only then may `new_client` start, and it must send that epoch with its requests. `old_client` is None if there
        is no writer. Once the handover is applied, every failure is a BarrierTimeoutError with its `code`.
        Then repeat the call with the error's `request_id`, or without `old_client`.
        """
        result = self.submit_command(make_handover(pool, namespace, old_client, new_client), request_id)
        try:
            self.wait_for_barrier(result["epoch"], timeout_s, pools=[pool])
        except RequestError as error:
            message = f"the handover is applied in epoch {result['epoch']}, but its barrier failed: {error.message}"
            response = error.response | dict(result) | {"final": False}
            raise BarrierTimeoutError(response | {"error": error.response["error"] | {"message": message}}) from error
        return result["epoch"]

    def list_blocklist(
        self, *, client: str | None = None, address: str | None = None, limit: int | None = None
    ) -> Page[responses.BlocklistEntry]:
        parameters = {"client": client, "address": address}
        return cast(Page[responses.BlocklistEntry], self.read_list("/v1/blocklist", parameters, limit))

    def list_overrides(
        self, *, pool: str | None = None, daemon: int | None = None, limit: int | None = None
    ) -> Page[responses.Override]:
        return cast(Page[responses.Override], self.read_list("/v1/overrides", {"pool": pool, "daemon": daemon}, limit))

    def list_flags(self) -> Page[responses.Flag]:
        return cast(Page[responses.Flag], self.read_list("/v1/flags"))

    def list_attributes(
        self, scope: str | None = None, *, prefix: str | None = None, daemon: int | None = None
    ) -> Page[responses.Attribute]:
        """With `daemon`, lists those in effect for it, each with the scope that it is inherited from."""
        parameters = {"scope": scope, "prefix": prefix, "daemon": daemon}
        return cast(Page[responses.Attribute], self.read_list("/v1/attributes", parameters))

    def allocate_snapshot_id(self, pool: str, request_id: str | None = None, *, min_id: int | None = None) -> int:
        """A repetition with the same `request_id` returns the same id."""
        command = {"type": "snapshot.allocate", "pool": pool} | ({} if min_id is None else {"min_id": min_id})
        return self.submit_command(cast(Command, command), request_id)["snapshot_ids"][0]

    def list_snapshot_counters(self, pool: str | None = None) -> Page[responses.SnapshotCounter]:
        return cast(Page[responses.SnapshotCounter], self.read_list("/v1/snapshot-counters", {"pool": pool}))

    def list_removed_snapshots(
        self, pool: str | None = None, *, snapshot_id: int | None = None, limit: int | None = None
    ) -> Page[responses.RemovedSnapshotRange]:
        parameters = {"pool": pool, "id": snapshot_id}
        return cast(Page[responses.RemovedSnapshotRange], self.read_list("/v1/removed-snapshots", parameters, limit))

    def list_tokens(self) -> Page[responses.Token]:
        return cast(Page[responses.Token], self.read_list("/v1/tokens"))

    def list_racks(self) -> Page[responses.RackSite]:
        """Lists the racks that are in a site."""
        return cast(Page[responses.RackSite], self.read_list("/v1/racks"))

    def list_relays(self) -> Page[responses.Relay]:
        return cast(Page[responses.Relay], self.read_list("/v1/relays"))

    def list_agents(self) -> Page[responses.Agent]:
        return cast(Page[responses.Agent], self.read_list("/v1/agents"))

    def list_members(self) -> Page[responses.Member]:
        return cast(Page[responses.Member], self.read_list("/v1/members"))

    def get_placement(self, pool: str, *, pg: int | None = None, object_name: str | None = None) -> responses.Placement:
        parameters = {"pool": pool, "pg": pg, "object": object_name}
        return cast(responses.Placement, self.read_json("/v1/placement", parameters))

    def get_topology(self) -> responses.Topology:
        return cast(responses.Topology, self.read_json("/v1/topology"))

    def get_health(self) -> responses.Health:
        return cast(responses.Health, self.read_json("/v1/health"))

    def get_status(self) -> responses.Status:
        return cast(responses.Status, self.read_json("/v1/status"))

    def get_budget(self) -> responses.Budget:
        return cast(responses.Budget, self.read_json("/v1/budget"))

    def get_upgrade(self) -> responses.Upgrade:
        return cast(responses.Upgrade, self.read_json("/v1/upgrade"))

    def stream_backup(self, output: BinaryIO) -> backups.Backup:
        """Writes a backup to `output`, which is incomplete after an error. Does not send `backup.record`."""
        return backups.write_stream(self, output)

    def save_backup(self, file: FilePath) -> backups.SavedBackup:
        """Creates or replaces `file` once the backup is complete and synced, and then calls `record_backup`.

        Only the owner may read the file. A stale backup replaces none. A local failure raises OSError.
        """
        return self.record_backup(backups.write_file(self, file))

    def record_backup(self, backup: backups.Backup) -> backups.SavedBackup:
        """Tells the cluster that `backup` is stored, unless it is stale. Reports a failure only in the result."""
        error_text = "the backup is stale" if backup["stale"] else None
        if error_text is None:
            try:
                self.submit_command({"type": "backup.record", "created_ms": backup["created_ms"]})
            except RequestError as error:
                error_text = str(error)
        return cast(backups.SavedBackup, {**backup, "record_error": error_text})

    def get_restore(self) -> responses.Restore:
        return cast(responses.Restore, self.read_json("/v1/restore"))

    def get_epoch(self, epoch: int) -> responses.Epoch:
        return cast(responses.Epoch, self.read_json(f"/v1/epochs/{epoch}"))

    def list_epochs(
        self, *, since: int | None = None, changes: bool = False, limit: int = 100
    ) -> Page[responses.Epoch]:
        """Returns epochs in ascending order from `since`, by default the latest."""
        page = self.read_list("/v1/epochs", {"since": since, "changes": changes}, limit)
        # Without `since`, the first page is the latest one, so the remaining epochs precede it.
        page_size = MAX_HISTORY_PAGE_SIZE
        if since is not None or len(page["items"]) < MAX_HISTORY_PAGE_SIZE:
            return cast(Page[responses.Epoch], page)
        first_epoch = page["items"][0]["epoch"]
        earliest_epoch = max(first_epoch - (limit - len(page["items"])), page.get("oldest_epoch", 1))
        while (count := min(page_size, first_epoch - earliest_epoch)) > 0:
            parameters = {"since": first_epoch - count, "changes": changes, "min_epoch": first_epoch}
            try:
                items = self.read_list("/v1/epochs", parameters, count)["items"]
                # A token with scoped_reads gets no item for a hidden epoch, so `items` may extend into `page`.
                page["items"][:0] = [item for item in items if item["epoch"] < first_epoch]
                first_epoch -= count
            except NotFoundError:
                page_size = count // 2  # Trimming has advanced meanwhile.
        return cast(Page[responses.Epoch], page)

    def poll_epochs(
        self, since: int, *, kinds: Sequence[str] = (), name: str | None = None, prefix: str | None = None
    ) -> Page[responses.Epoch]:
        """Returns epochs from `since` with their changes, or no items if none appears within 2 s.

        `kinds`, `name` and `prefix` select changes, and epochs without one are omitted, so continue at `next_cursor`.
        """
        parameters = {"since": since, "changes": True, "wait_ms": _POLL_WAIT_MS}
        filters = {"kind": ",".join(kinds) or None, "name": name, "prefix": prefix}
        return cast(Page[responses.Epoch], self.read_json("/v1/epochs", parameters | filters, _POLL_WAIT_MS / 1000))

    def watch_epochs(
        self, since: int, *, kinds: Sequence[str] = (), name: str | None = None, prefix: str | None = None
    ) -> Iterator[responses.Epoch]:
        """Yields every epoch that `poll_epochs` selects from `since` once, in order, and waits for new ones."""
        while True:
            page = self.poll_epochs(since, kinds=kinds, name=name, prefix=prefix)
            yield from page["items"]
            since = int(page["next_cursor"] or since)

    def list_faults(self, *, limit: int | None = 100) -> responses.FaultPage:
        return cast(responses.FaultPage, self.read_list("/v1/faults", limit=limit))

    def get_fault(self, fault_id: str) -> responses.FaultItem:
        return cast(responses.FaultItem, self.read_json(f"/v1/faults/{quote_segment(fault_id)}"))

    def get_fault_bundle(self, fault_id: str) -> bytes:
        return self.read_bytes(f"/v1/faults/{quote_segment(fault_id)}/bundle")

    def list_sessions(self, *, client: str | None = None) -> responses.SessionPage:
        return cast(responses.SessionPage, self.read_json("/v1/sessions", {"client": client}))

    def get_propagation(self) -> responses.Propagation:
        return cast(responses.Propagation, self.read_json("/v1/propagation"))

    def list_location_fences(self) -> Page[responses.LocationFence]:
        return cast(Page[responses.LocationFence], self.read_list("/v1/location-fences"))

    def list_capacity_thresholds(self) -> Page[responses.CapacityThresholds]:
        """Has one item if any threshold has been set."""
        return cast(Page[responses.CapacityThresholds], self.read_list("/v1/capacity-thresholds"))

    def get_fence_coverage(self, scope: str, min_epoch: int | None = None) -> responses.FenceCoverage:
        """Tells whether the fence of `scope`, "host:NAME" or "site:NAME", denies every instance that ran there.

        Pass the fence's epoch as `min_epoch`, and then wait for the barrier of the answer's epoch.
        """
        parameters = {"scope": scope, "min_epoch": max(min_epoch or 0, self.min_epoch or 0) or None}
        return cast(responses.FenceCoverage, self.read_json("/v1/fence-coverage", parameters, _REPORT_WAIT_S))

    def has_seen_instance(self, client: str, instance_id: str) -> bool:
        """True if the answering member has heard of a session, current or past, of this instance."""
        return bool(self.read_json("/v1/instances", {"client": client, "instance_id": instance_id})["seen"])

    def wait_for_barrier(
        self,
        epoch: int,
        timeout_s: float = 10,
        *,
        pools: Sequence[str] = (),
        clients: Sequence[str] = (),
        hosts: Sequence[str] = (),
        sites: Sequence[str] = (),
    ) -> responses.Barrier:
        """Returns once the daemons enforce `epoch`. Raises BarrierTimeoutError after `timeout_s` (at most 60).

        With `pools` or `clients`, only the PGs of those pools count, and of the pools that those clients could use.
        `hosts` and `sites` stand for the clients that are assigned there.
        """
        parameters = {"epoch": epoch, "timeout_ms": max(1, round(timeout_s * 1000))}
        # A barrier for all pools includes the requested one. It serves if the names exceed the limit of a request's
        # header, or the member has release 0.5.
        scope = {"pool": list(pools), "client": list(clients), "host": list(hosts), "site": list(sites)}
        if 0 < sum(map(len, scope.values())) <= _MAX_BARRIER_NAME_COUNT:
            try:
                return cast(responses.Barrier, self.read_json("/v1/barrier", parameters | scope, timeout_s))
            except RequestError as error:
                if error.field not in scope or "is unknown" not in error.message:
                    raise
        return cast(responses.Barrier, self.read_json("/v1/barrier", parameters, timeout_s))

    def check_safe_to_stop(
        self,
        *,
        daemons: Sequence[int] = (),
        host: str | None = None,
        rack: str | None = None,
        site: str | None = None,
        erase: bool = False,
    ) -> responses.SafeToStop:
        """Select by exactly one of `daemons`, `host`, `rack` and `site`. With `erase`, their data will be lost."""
        ids = ",".join(map(str, daemons)) or None
        parameters = {"daemons": ids, "host": host, "rack": rack, "site": site, "erase": erase}
        return cast(responses.SafeToStop, self.read_json("/v1/safe-to-stop", parameters, _REPORT_WAIT_S))

    def get_usage(self) -> responses.Usage:
        return cast(responses.Usage, self.read_json("/v1/usage", None, _REPORT_WAIT_S))

    def list_pgs(
        self, *, pool: str | None = None, state: str | None = None, daemon: int | None = None, limit: int | None = None
    ) -> responses.PgPage:
        """`state` is a comma-separated list of states, which may include below_min_size."""
        parameters = {"pool": pool, "state": state, "daemon": daemon}
        return cast(responses.PgPage, self.read_list("/v1/pgs", parameters, limit))

    def get_pg(self, pool: str, pg: int) -> Item[responses.Pg]:
        page = self.read_json("/v1/pgs", {"pool": pool, "pg": pg}, _REPORT_WAIT_S)
        if not page["items"]:
            message = f"pool {pool} has no PG {pg} in epoch {page['placement_epoch']}, which the leader has analyzed"
            raise NotFoundError({"error": {"code": "not_found", "message": message}})
        return Item(epoch=page["epoch"], hash=page["hash"], stale=page["stale"], item=page["items"][0])

    def advise_pg_counts(
        self, pool: str | None = None, copies_per_daemon: int | None = None, data_percent: int | None = None
    ) -> responses.PgAdvice:
        """Recommends a PG count for `pool`, or for each pool."""
        parameters = {"pool": pool, "copies_per_daemon": copies_per_daemon, "data_percent": data_percent}
        return cast(responses.PgAdvice, self.read_json("/v1/pg-advice", parameters, _REPORT_WAIT_S))

    def add_member(self, member_id: int, address: str, request_id: str | None = None) -> Result:
        return cast(Result, self.send_write("POST", "/v1/members", {"id": member_id, "address": address}, request_id))

    def update_member(
        self,
        member_id: int,
        address: str | None = None,
        request_id: str | None = None,
        *,
        site: str | None = None,
        leader_priority: int | None = None,
    ) -> Result:
        """An argument that is None stays unchanged. An empty `site` clears it."""
        fields = {"address": address, "site": site, "leader_priority": leader_priority}
        body = {name: value for name, value in fields.items() if value is not None}
        return cast(Result, self.send_write("POST", f"/v1/members/{member_id}", body, request_id))

    def remove_member(self, member_id: int, request_id: str | None = None, *, force: bool = False) -> Result:
        body = {"force": True} if force else None
        return cast(Result, self.send_write("DELETE", f"/v1/members/{member_id}", body, request_id))

    def list_claims(self) -> responses.Claims:
        return cast(responses.Claims, self.read_json("/v1/claims"))

    def overrule_claims(self, subscriber: str) -> responses.Claims:
        """Makes the members ignore the claims of `subscriber`, such as "daemon:7". Needs no quorum."""
        return cast(responses.Claims, self.send_write("POST", "/v1/claims/overrule", {"subscriber": subscriber}))

    def resume_recovery(self) -> responses.Claims:
        """Declares that the members in `listening_member_ids` were not rolled back. Needs no quorum."""
        return cast(responses.Claims, self.send_write("POST", "/v1/recovery/resume"))

    def list_revocations(self) -> Page[responses.Revocation]:
        return cast(Page[responses.Revocation], self.read_list("/v1/revocations"))

    def add_revocation(self, key_sha256: str, reason: str = "", request_id: str | None = None) -> Result:
        body = {"key_sha256": key_sha256, "reason": reason}
        return cast(Result, self.send_write("POST", "/v1/revocations", body, request_id))

    def remove_revocation(self, subject: str, request_id: str | None = None) -> Result:
        return cast(Result, self.send_write("DELETE", f"/v1/revocations/{quote_segment(subject)}", None, request_id))

    def transfer_leader(self, member_id: int | None = None, request_id: str | None = None) -> Result:
        body = {} if member_id is None else {"member_id": member_id}
        return cast(Result, self.send_write("POST", "/v1/leader/transfer", body, request_id))

    def finalize_upgrade(self, request_id: str | None = None, *, rollback: bool = False) -> Result:
        body = {"rollback": True} if rollback else {}
        return cast(Result, self.send_write("POST", "/v1/upgrade/finalize", body, request_id))

    def finish_restore(
        self,
        request_id: str | None = None,
        *,
        discard_through: int | None = None,
        incomplete: Literal["loss_accepted", "keys_removed"] | None = None,
        force: bool | None = None,
    ) -> Result:
        """If a decision is missing, raises RefusedError whose `field` names the argument."""
        fields = {"discard_through": discard_through, "incomplete": incomplete, "force": force}
        body = {name: value for name, value in fields.items() if value is not None}
        return cast(Result, self.send_write("POST", "/v1/restore/finish", body, request_id))

    def set_budget(
        self, max_records: int | None = None, max_bytes: int | None = None, request_id: str | None = None
    ) -> Result:
        limits = {"max_records": max_records, "max_bytes": max_bytes}
        body = {name: value for name, value in limits.items() if value is not None}
        return cast(Result, self.send_write("POST", "/v1/budget", body, request_id))
