#include "module/commands/removal_marks.h"
#include "module/commands/table.h"

namespace clustermap::module {
namespace {

Status add_agent(Transaction& transaction, const Command& command) {
  fb::AgentT agent;
  agent.host = command.fields.get_text("host");
  const std::string_view public_key = command.fields.get_text("public_key");
  agent.public_key.assign(public_key.begin(), public_key.end());
  const std::string key = map::make_agent_key(agent.host);
  const auto* previous = map::find_decoded<fb::Agent>(transaction, key);
  agent.rack = command.fields.get_text("rack", previous == nullptr ? "" : map::to_view(previous->rack()));
  const bool keeps_key = previous != nullptr && map::to_view(previous->public_key()) == public_key;
  agent.needs_session_proofs = keeps_key ? previous->needs_session_proofs() : command.caller.role == Role::kEnroller;
  // An enroller must not change an existing agent.
  if (command.caller.role != Role::kEnroller && command.fields.get_number("needs_session_proofs") != 0) {
    agent.needs_session_proofs = true;
  }
  RETURN_IF_ERROR(check_record_version<fb::Agent>(transaction, command, key));
  RETURN_IF_ERROR(check_removal_condition(transaction, command, key));
  RETURN_IF_ERROR(check_spelling(command, "host"));
  RETURN_IF_ERROR(check_spelling(command, "rack"));
  const fb::Daemon* daemon =
      command.fields.get_text("rack").empty() ? nullptr : find_host_daemon(transaction, agent.host);
  if (daemon != nullptr && map::to_view(daemon->rack()) != agent.rack) {
    return make_error(kFailedPrecondition, "rack", "the daemons of host ", agent.host, " are in rack ",
                      map::to_view(daemon->rack()), ", not ", agent.rack, "; host.move changes its rack");
  }
  return transaction.put_record(key, agent);
}

Status remove_agent(Transaction& transaction, const Command& command) {
  const std::string_view host = command.fields.get_text("host");
  mark_removal(transaction, map::make_agent_key(host));
  return delete_existing_record<fb::Agent>(transaction, command, map::make_agent_key(host), "host",
                                           "the agent of host ", host);
}

constexpr Field kAgentFields[] = {
    {"host", kName, "The host name"},
    {"public_key", kPublicKey, "The agent's public key"},
    {"rack", kNameOrEmpty,
     "The rack whose relays it prefers; empty for none (default: unchanged). A host with daemons is in their rack",
     kOptional},
    {"needs_session_proofs", kBoolean, "Restrict the agent as if an enroller had added its key", kOptional},
    kRemovalCondition};

constexpr CommandType kAgentTypes[] = {
    {.name = "agent.add",
     .role = Role::kEnroller,
     .summary = "Authorize a host's agent, or replace its key and rack",
     .details = "The host need not have a daemon",
     .fields = kAgentFields,
     .example = R"({"host": "host-1", "public_key": "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="})",
     .apply_command = add_agent},
    {.name = "agent.remove",
     .role = Role::kAdmin,
     .summary = "Revoke the authorization of a host's agent",
     .consequence = "disconnects the host's agent",
     .fields = std::span(kAgentFields).first(1),
     .example = R"({"host": "host-1"})",
     .apply_command = remove_agent,
     .is_priority = true},
};

}  // namespace

const CommandFamily kAgentCommands{"Agents", kAgentTypes};

}  // namespace clustermap::module
