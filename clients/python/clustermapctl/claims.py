"""The operations on subscribers' claims, which work without a quorum."""

from typing import Any

from clustermapctl import views
from clustermapctl.operation import Invocation
from clustermapctl.writes import confirm_action


def _confirm_consequence(invocation: Invocation) -> None:
    confirm_action(invocation, str(invocation.operation.consequence).format_map(vars(invocation.options)))


def overrule_claims(invocation: Invocation) -> Any:
    _confirm_consequence(invocation)
    return invocation.client.overrule_claims(invocation.options.subscriber)


def resume_recovery(invocation: Invocation) -> Any:
    _confirm_consequence(invocation)
    return invocation.client.resume_recovery()


def render_claims(claims: Any) -> list[str]:
    summary = {name: value for name, value in claims.items() if name != "items"}
    table = views.make_table_renderer("subscriber epoch forwarders")(claims) if claims["items"] else []
    return [*views.render_record(summary), *table]
