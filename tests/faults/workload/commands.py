"""Writers and readers of registers.

A register is a client record whose public key holds the request id of its last write. Each command is a batch that
writes a rarely used register and then a contended one, so a write that should not exist stays visible.
"""

import base64
import itertools
import queue
import random

from faults.recorder import get_time
from faults.workload.context import FINAL_STATUSES
from harness.poison import EXPECTED_FAULTS

CONTENDED_REGISTERS = [f"register-contended-{index}" for index in range(8)]
ZIPF_WEIGHTS = [1 / rank for rank in range(1, len(CONTENDED_REGISTERS) + 1)]
MARKER_REGISTER_COUNT = 500
CONCURRENT_RESOLUTION_PROBABILITY = 0.03
REPETITION_PROBABILITY = 0.1


def make_grant(name, value):
    public_key = base64.b64encode(value.encode().ljust(32)).decode()
    return {"type": "client.grant", "name": name, "public_keys": [public_key], "pools": {}}


def summarize_result(answer):
    code = answer.get("error", {}).get("code")
    return {name: answer.get(name) for name in ("status", "log_index", "epoch")} | {"code": code}


def summarize_register(item):
    return [item["version"], base64.b64decode(item["public_keys"][0]).decode().rstrip()]


def choose_register():
    return random.choices(CONTENDED_REGISTERS, ZIPF_WEIGHTS)[0]


class RegisterClients:
    """Each public method is one step of a client thread."""

    kind_weights = {"write": 55, "compare_and_set": 32, "malformed": 4, "poison": 3, "next_only": 6}

    def __init__(self, context, first_sequence_number=0):
        self._context = context
        self._sequence_numbers = itertools.count(first_sequence_number)
        self._known_versions = {}
        self.applied_count = 0
        self.overloaded_count = 0
        self.next_only_command = {"type": "test.next_only"}
        self.unresolved_commands = queue.Queue()

    def write_register(self, member_id):
        request_id, body = self._create_command()
        if random.random() < CONCURRENT_RESOLUTION_PROBABILITY:
            self.unresolved_commands.put((request_id, body))
        result = self._send_attempt(member_id, "submit", request_id, body)
        self.overloaded_count += result["code"] == "overloaded"
        if result["status"] == "applied":
            self.applied_count += 1
            self._known_versions[body["commands"][1]["name"]] = result["log_index"]
        if result["status"] in ("unknown", "no_answer"):
            self.unresolved_commands.put((request_id, body))
        elif result["status"] in FINAL_STATUSES and random.random() < REPETITION_PROBABILITY:
            self._send_attempt(member_id, "reuse", request_id, body)
            self.unresolved_commands.put((request_id, body))

    def resolve_command(self):
        """Retries, cancels or looks up one command on any member."""
        try:
            command = self.unresolved_commands.get(timeout=0.1)
        except queue.Empty:
            return
        action = random.choice(("submit", "cancel", "lookup"))
        if self._send_attempt(self._context.choose_member(), action, *command)["status"] not in FINAL_STATUSES:
            self.unresolved_commands.put(command)
        self.unresolved_commands.task_done()

    def read_register(self, member_id):
        name = choose_register()
        is_linearizable = random.random() < 0.25
        target = f"/v1/clients/{name}" + ("?consistency=linearizable" if is_linearizable else "")
        start_time = get_time()
        http_status, answer = self._context.send_request(member_id, "GET", target)
        self._context.record_event(
            "read",
            member_id=member_id,
            start_time=start_time,
            name=name,
            is_linearizable=is_linearizable,
            http_status=http_status,
            register=summarize_register(answer["item"]) if "item" in answer else None,
            **{field: answer.get(field) for field in ("epoch", "hash", "stale")},
        )

    def _create_command(self):
        sequence_number = next(self._sequence_numbers)
        request_id = f"request-{sequence_number}"
        kind = random.choices(list(self.kind_weights), self.kind_weights.values())[0]
        names = [f"register-marker-{sequence_number % MARKER_REGISTER_COUNT}", choose_register()]
        commands = [make_grant(name, request_id) for name in names]
        if kind == "compare_and_set":
            commands[1]["if_version"] = self._known_versions.get(names[1], 0)
        elif kind == "malformed":
            commands[1]["public_keys"] = ["not base64"]
        elif kind == "poison":
            stage = random.choice(("validate", "dry_run", "apply", "apply"))
            commands[1]["inject"] = {"kind": random.choice(list(EXPECTED_FAULTS)), "stage": stage}
        elif kind == "next_only":
            commands.append(self.next_only_command)
        options = {name: commands[1].get(name) for name in ("if_version", "inject")}
        self._context.record_event("command", request_id=request_id, kind=kind, names=names, **options)
        return request_id, {"type": "batch", "commands": commands}

    def _send_attempt(self, member_id, action, request_id, body):
        request = {
            "submit": ("POST", "/v1/commands", body, request_id),
            "reuse": ("POST", "/v1/commands", make_grant("register-reuse", f"reuse-{request_id}"), request_id),
            "cancel": ("POST", f"/v1/commands/{request_id}/cancel"),
            "lookup": ("GET", f"/v1/commands/{request_id}"),
        }[action]
        start_time = get_time()
        result = summarize_result(self._context.send_request(member_id, *request)[1])
        self._context.record_event(
            "attempt", member_id=member_id, start_time=start_time, action=action, request_id=request_id, **result
        )
        return result
