#pragma once

#include <map>
#include <set>

#include "protocol/claims.pb.h"
#include "replica/context.h"

namespace clustermap::replica {

// Returns the claims that a ClaimJudge has recorded. They may be of an earlier generation than the store.
pb::ClaimLedger read_claim_ledger(const store::Database& database);

// Subscribers receive only chosen epochs, so one that holds an epoch which the cluster lacks proves that members were
// rolled back. This class judges such claims, stores those that it finds contradicted, and repeats them to the peers.
//
// A claim is contradicted if this member has chosen another hash for its epoch, or if even all entries of the log
// cannot produce that epoch. It is recorded only after a read barrier that began after its arrival, because another
// member may have published the epoch first. A recorded claim ends when the member obtains its epoch and hash, as from
// a returning peer, or when the operator overrules its subscriber.
class ClaimJudge {
 public:
  static constexpr size_t kMaxClaimCount = 64;
  static constexpr size_t kMaxOverruledCount = 256;

  // Loads the ledger, unless it is of another generation. Does not call the host.
  ClaimJudge(const Context& context, store::WriteBuffer& buffer);

  // Both ignore another generation than the store's.
  void add_claims(const pb::ClaimReport& report);
  void merge_ledger(const pb::ClaimLedger& ledger);
  // For the rest of the generation, all members ignore the claims that `subscriber` makes or forwards.
  // Errors: not_found if it is in no recorded claim, and limit_exceeded.
  Status overrule_subscriber(const std::string& subscriber);
  // `ticket` is paxos::Effects::confirmed_log_ticket.
  void confirm_barriers(paxos::ReadTicket ticket) { confirmed_ticket_ = std::max(confirmed_ticket_, ticket); }
  // Compares the claims of the store's sealed epoch with it. Call it after each seal.
  void compare_sealed_epoch();
  // Call it before each flush.
  void judge_claims();

  // The contradicted claim with the highest epoch among the recorded ones. While there is one, the member must not
  // vote.
  const std::optional<pb::EpochClaim>& get_contradicted_claim() const { return contradicted_claim_; }
  // A claim that is recorded, or that arrived before the quorum, is undecided. Until then, the member must neither
  // start to admit commands nor pass a read barrier.
  bool delays_service() const;
  pb::ClaimLedger make_ledger() const;

 private:
  struct Claim {
    pb::EpochClaim message;
    paxos::ReadTicket ticket = 0;
    bool precedes_quorum = false;
    bool is_recorded = false;
  };

  const store::StateStore& get_store() const { return context_.sequencer.get_store(); }
  std::string get_generation() const;
  bool is_overruled(const pb::EpochClaim& claim) const;
  // A claim with a proof is true, whoever makes it. Without one, it counts only from a listed daemon, agent or relay,
  // and only until the map requires the feature `epoch_proofs`. If that subscriber names no generation, it may hold the
  // cache of an earlier cluster with the same id, so its claim counts only on a member whose own rollback would explain
  // it. `claim` has no proof or a valid one.
  bool is_unattributable(const pb::EpochClaim& claim) const;
  // Returns null if the claim does not count, if its subscriber has a claim, or if kMaxClaimCount claims have at least
  // this epoch.
  Claim* try_add_claim(pb::EpochClaim message);
  void remove_claims(const std::function<bool(const Claim&)>& predicate);
  // An empty `hash` stands for an epoch that is trimmed, whose claims cannot be judged.
  void compare_epoch(EpochNumber epoch, const std::string& hash);
  void read_past_hashes();
  // No entry of the log can produce a later epoch.
  EpochNumber compute_max_epoch() const;
  void record_contradictions();
  void publish_ledger();

  const Context& context_;
  store::WriteBuffer& buffer_;
  std::map<std::string, Claim> claims_;  // By subscriber.
  std::set<std::string> overruled_subscribers_;
  std::optional<pb::EpochClaim> contradicted_claim_;
  paxos::ReadTicket confirmed_ticket_ = 0;
  bool is_reading_ = false;
  bool is_ledger_changed_ = false;
  Duration next_send_time_{};
};

}  // namespace clustermap::replica
