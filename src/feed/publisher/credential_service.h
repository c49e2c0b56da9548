#pragma once

#include <map>
#include <set>

#include "feed/publisher/distributor.h"
#include "feed/publisher/downstream_index.h"

namespace clustermap::feed {

// Supplies the agents of a publisher's subtree with their credentials. Only a member signs one, because a library
// without a map cannot tell a standalone relay's certificate from that of a rack's. Relays pass the requests up.
class CredentialService {
 public:
  CredentialService(PublisherContext& context, const DownstreamIndex& index, Distributor& distributor)
      : context_(context), index_(index), distributor_(distributor) {}

  // See FeedPath.issuer_key.
  const std::string& get_issuer_key() const { return issuer_key_; }
  // Returns whether it has changed. Every credential is then renewed, because its issuer may soon be revoked or expire.
  bool set_issuer_key(std::string key);
  // The agent's next write has its AgentAdmission, or else a later one once the upstream has answered.
  void admit_agent(Downstream& agent);
  // Call it every second. It also repeats the unanswered requests.
  void renew_credentials(TimePoint now);
  // Ignores a key that the map does not list, and requests above a rate limit.
  void handle_request(Downstream& relay, const pb::AgentKey& key);
  void handle_credential(const pb::AgentKey& answer);

 private:
  bool signs_credentials() const { return context_.settings.relay_name.empty() || issuer_key_.empty(); }
  // Returns null if the upstream has been asked instead.
  Frame request_credential(Downstream& requester, const Identity& agent);
  Frame make_answer(Downstream& requester, const pb::AgentKey& answer) const;

  PublisherContext& context_;
  const DownstreamIndex& index_;
  Distributor& distributor_;
  std::string issuer_key_;
  TimePoint issuer_time_;  // Earlier credentials have another issuer.
  std::map<std::pair<std::string, std::string>, std::set<DownstreamId>> requester_ids_;  // By host and public key.
  std::map<std::string, BasicTokenBucket<os::BootClock>> request_buckets_;  // By the name of a rack's relay.
};

}  // namespace clustermap::feed
