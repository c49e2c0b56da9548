#include "feed/publisher/credential_service.h"

#include "map/access.h"
#include "map/keys.h"
#include "map/racks.h"
#include "net/agent_credential.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Phase = Downstream::Phase;

constexpr double kRackRequestsPerSecond = 100;
constexpr double kMaxRackRequestBurst = 500;
// Agents connect together, and a signature takes as long as several writes.
constexpr int kMaxRenewalsPerCheck = 200;
constexpr Duration kMaxRenewalDuration = 1ms;

}  // namespace

bool CredentialService::set_issuer_key(std::string key) {
  if (key == issuer_key_) return false;
  issuer_key_ = std::move(key);
  issuer_time_ = context_.host.get_time();
  return true;
}

void CredentialService::admit_agent(Downstream& agent) {
  if (Frame frame = request_credential(agent, agent.identity)) agent.control_frames.push_back(std::move(frame));
}

void CredentialService::renew_credentials(TimePoint now) {
  for (auto& [key, ids] : requester_ids_) {
    std::erase_if(ids, [this](DownstreamId id) { return !context_.downstreams.contains(id); });
  }
  std::erase_if(requester_ids_, [](const auto& entry) { return entry.second.empty(); });
  // Also without quorum: an agent whose credential has expired serves nobody.
  const TimePoint oldest_time = std::max(issuer_time_, now - net::kAgentCredentialRenewalInterval);
  int renewal_count = 0;
  for (Downstream* agent : index_.find_by_key_prefix(map::kAgentPrefix)) {
    if (agent->credential_time >= oldest_time || agent->is_blocked) continue;
    if (Frame frame = request_credential(*agent, agent->identity)) distributor_.send_frame(*agent, std::move(frame));
    if (++renewal_count == kMaxRenewalsPerCheck || context_.host.get_time() >= now + kMaxRenewalDuration) return;
  }
}

void CredentialService::handle_request(Downstream& relay, const pb::AgentKey& key) {
  const RecordReader& records = context_.get_records();
  if (relay.phase != Phase::kAdmitted || relay.is_blocked || !map::is_agent_key(records, key.host(), key.public_key()))
    return;
  if (!map::find_relay_rack(records, relay.identity.name).empty()) {
    auto& bucket =
        request_buckets_.try_emplace(relay.identity.name, kRackRequestsPerSecond, kMaxRackRequestBurst).first->second;
    if (!bucket.try_take_tokens(1, context_.host.get_time())) return;
  }
  Frame frame =
      request_credential(relay, {.kind = Identity::Kind::kAgent, .name = key.host(), .public_key = key.public_key()});
  if (frame) distributor_.send_frame(relay, std::move(frame));
}

void CredentialService::handle_credential(const pb::AgentKey& answer) {
  const auto entry = requester_ids_.extract({answer.host(), answer.public_key()});
  if (entry.empty()) return;
  for (const DownstreamId id : entry.mapped()) {
    Downstream* requester = context_.find_downstream(id, Phase::kAdmitted);
    if (requester != nullptr) distributor_.send_frame(*requester, make_answer(*requester, answer));
  }
}

Frame CredentialService::request_credential(Downstream& requester, const Identity& agent) {
  pb::AgentKey key;
  key.set_host(agent.name);
  key.set_public_key(agent.public_key);
  if (signs_credentials()) {
    key.set_credential(context_.host.issue_agent_credential(agent));
    return make_answer(requester, key);
  }
  requester_ids_[{agent.name, agent.public_key}].insert(requester.id);
  context_.upstream.request_agent_credential(key);
  return nullptr;
}

Frame CredentialService::make_answer(Downstream& requester, const pb::AgentKey& answer) const {
  pb::RelayEvent event;
  if (requester.identity.kind == Identity::Kind::kRelay) {
    *event.mutable_agent_credential() = answer;
  } else {
    requester.credential_time = context_.host.get_time();
    event.mutable_agent_admission()->set_observed_address(map::format_ip_address(requester.identity.address.ip));
    event.mutable_agent_admission()->set_agent_credential(answer.credential());
  }
  return encode_event(event);
}

}  // namespace clustermap::feed
