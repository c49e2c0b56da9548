#pragma once

#include "feed/admission.h"

// A daemon signs its hello to the agent. The agent passes that signature to its relay, which then knows that the daemon
// has attached. An enroller chooses the host name freely, so its agent speaks for no daemon without such a proof.
namespace clustermap::feed {

// The challenge of an agent's greeting. It makes the subscriber's signature useless to an agent with another key.
std::string make_agent_challenge(std::string_view agent_public_key, std::string_view nonce);
// Whether the agent of `host` was added by an enroller.
bool needs_session_proofs(const RecordReader& records, std::string_view host);
// Returns `unsupported_version` if `agent` needs proofs and sends none, so that its daemons connect directly.
Status check_proof_support(const RecordReader& records, const Identity& agent);
// Whether the process `daemon` has signed a hello for the agent with `agent_public_key`.
bool is_valid_session_proof(const pb::SessionProof& proof, const Identity& daemon, std::string_view agent_public_key);

}  // namespace clustermap::feed
