#include "replica/claim_judge.h"

#include <spdlog/spdlog.h>

#include "base/features.h"
#include "base/generation.h"
#include "records/epoch_proof.h"

namespace clustermap::replica {
namespace {

constexpr const char* kLedgerKey = "claim_ledger";
constexpr Duration kSendInterval = std::chrono::seconds(1);

bool involves_subscriber(const pb::EpochClaim& claim, const std::string& subscriber) {
  return claim.subscriber() == subscriber || std::ranges::count(claim.forwarders(), subscriber) > 0;
}

std::string read_epoch_hash(const store::History& history, EpochNumber epoch) {
  const auto page = history.read_epochs(epoch, 1, kPublishedSections);
  return page.deltas().empty() ? "" : store::parse_row<pb::EpochDelta>(page.deltas(0)).hash();
}

}  // namespace

pb::ClaimLedger read_claim_ledger(const store::Database& database) {
  return store::parse_row<pb::ClaimLedger>(database.find_row(store::Table::kState, kLedgerKey).value_or(""));
}

ClaimJudge::ClaimJudge(const Context& context, store::WriteBuffer& buffer) : context_(context), buffer_(buffer) {
  const pb::ClaimLedger ledger = read_claim_ledger(buffer.get_database());
  if (ledger.generation() != get_generation()) return;
  overruled_subscribers_.insert(ledger.overruled_subscribers().begin(), ledger.overruled_subscribers().end());
  for (const pb::EpochClaim& claim : ledger.claims()) claims_[claim.subscriber()] = {claim, 0, true, true};
}

std::string ClaimJudge::get_generation() const {
  return encode_generation(read_generation(get_store().get_sealed_state().records));
}

bool ClaimJudge::is_overruled(const pb::EpochClaim& claim) const {
  const auto is_listed = [this](const std::string& subscriber) { return overruled_subscribers_.contains(subscriber); };
  return is_listed(claim.subscriber()) || std::ranges::any_of(claim.forwarders(), is_listed);
}

bool ClaimJudge::is_unattributable(const pb::EpochClaim& claim) const {
  if (!claim.proof().empty()) return false;
  return claim.needs_proof() || is_feature_required(get_store().get_sealed_state().records, Feature::kEpochProofs) ||
         (claim.is_generation_assumed() && !context_.core.may_hide_rollback());
}

void ClaimJudge::remove_claims(const std::function<bool(const Claim&)>& predicate) {
  std::erase_if(claims_, [&](const auto& entry) {
    const bool is_removed = predicate(entry.second);
    is_ledger_changed_ |= is_removed && entry.second.is_recorded;
    return is_removed;
  });
}

ClaimJudge::Claim* ClaimJudge::try_add_claim(pb::EpochClaim message) {
  if (!is_valid_epoch_proof(get_store().get_sealed_state().records, message.epoch(), message.hash(), message.proof()))
    message.clear_proof();
  if (is_overruled(message) || is_unattributable(message) || claims_.contains(message.subscriber())) return nullptr;
  if (claims_.size() >= kMaxClaimCount) {
    const auto get_rank = [](const auto& entry) {
      return std::pair(entry.second.is_recorded, entry.second.message.epoch());
    };
    const auto lowest = std::ranges::min_element(claims_, {}, get_rank);
    if (get_rank(*lowest) >= std::pair(false, message.epoch())) return nullptr;
    claims_.erase(lowest);
  }
  const bool precedes_quorum = !context_.core.has_quorum();
  const paxos::Urgency urgency = precedes_quorum ? paxos::Urgency::kImmediate : paxos::Urgency::kPeriodic;
  Claim& claim = claims_[message.subscriber()] = {message, context_.core.request_log_read(urgency), precedes_quorum};
  // Each member compares the hash itself, so that one of another chain of epochs cannot stop it.
  claim.message.clear_has_other_hash();
  return &claim;
}

void ClaimJudge::add_claims(const pb::ClaimReport& report) {
  if (report.generation().empty() || report.generation() != get_generation()) return;
  for (const pb::EpochClaim& claim : report.claims()) try_add_claim(claim);
}

void ClaimJudge::merge_ledger(const pb::ClaimLedger& ledger) {
  if (ledger.generation().empty() || ledger.generation() != get_generation()) return;
  for (const std::string& subscriber : ledger.overruled_subscribers()) {
    is_ledger_changed_ |= overruled_subscribers_.insert(subscriber).second;
  }
  remove_claims([this](const Claim& claim) { return is_overruled(claim.message); });
  for (const pb::EpochClaim& message : ledger.claims()) {
    // The sender's read barrier began after the claim had been made, and so serves this member too.
    remove_claims([&](const Claim& claim) {
      return claim.message.subscriber() == message.subscriber() && claim.ticket > confirmed_ticket_;
    });
    if (Claim* claim = try_add_claim(message)) claim->ticket = 0;
  }
}

Status ClaimJudge::overrule_subscriber(const std::string& subscriber) {
  if (overruled_subscribers_.contains(subscriber)) return {};
  const auto is_involved = [&](const Claim& claim) { return involves_subscriber(claim.message, subscriber); };
  if (std::ranges::none_of(claims_,
                           [&](const auto& entry) { return entry.second.is_recorded && is_involved(entry.second); })) {
    return Error{ErrorCode::kNotFound,
                 fmt::format("member {} has recorded no claim of subscriber {:?}", context_.member_id, subscriber)};
  }
  if (overruled_subscribers_.size() >= kMaxOverruledCount) {
    return Error{ErrorCode::kLimitExceeded,
                 fmt::format("{} subscribers are overruled already; restore the cluster instead", kMaxOverruledCount)};
  }
  overruled_subscribers_.insert(subscriber);
  remove_claims(is_involved);
  return {};
}

void ClaimJudge::compare_epoch(EpochNumber epoch, const std::string& hash) {
  const auto is_undecided = [epoch](const Claim& claim) {
    return claim.message.epoch() == epoch && !claim.message.has_other_hash();
  };
  remove_claims([&](const Claim& claim) {
    return is_undecided(claim) && (hash.empty() || claim.message.hash().empty() || claim.message.hash() == hash);
  });
  for (auto& [subscriber, claim] : claims_) {
    if (!is_undecided(claim)) continue;
    claim.message.set_has_other_hash(true);
    is_ledger_changed_ |= claim.is_recorded;
  }
}

void ClaimJudge::compare_sealed_epoch() {
  if (claims_.empty()) return;
  const EpochState& state = get_store().get_sealed_state();
  compare_epoch(state.epoch, state.hash);
}

void ClaimJudge::read_past_hashes() {
  if (is_reading_) return;
  const auto hashes = std::make_shared<std::map<uint64_t, std::string>>();
  for (const auto& [subscriber, claim] : claims_) {
    if (claim.message.epoch() < get_store().get_state().epoch() && !claim.message.has_other_hash()) {
      hashes->try_emplace(claim.message.epoch());
    }
  }
  if (hashes->empty()) return;
  is_reading_ = true;
  context_.host.read_history(
      get_store().get_history(),
      [hashes](const store::History& history) {
        for (auto& [epoch, hash] : *hashes) hash = read_epoch_hash(history, epoch);
      },
      [this, hashes] {
        is_reading_ = false;
        for (const auto& [epoch, hash] : *hashes) compare_epoch(epoch, hash);
      });
}

// Each Results entry seals at most one epoch.
EpochNumber ClaimJudge::compute_max_epoch() const {
  EpochNumber epoch = get_store().get_state().epoch();
  for (uint64_t index = get_store().get_state().applied_index() + 1; index <= context_.core.get_last_index(); ++index) {
    const paxos::EntryPointer entry = context_.core.get_entry(index);
    if (!entry->payload().empty() && !Sequencer::holds_commands(*entry)) ++epoch;
  }
  return epoch;
}

void ClaimJudge::record_contradictions() {
  const EpochNumber max_epoch = compute_max_epoch();
  for (auto& [subscriber, claim] : claims_) {
    const pb::EpochClaim& message = claim.message;
    if (claim.ticket > confirmed_ticket_ || (!message.has_other_hash() && message.epoch() <= max_epoch)) continue;
    if (!std::exchange(claim.is_recorded, true)) {
      spdlog::error("claim_recorded subscriber={} epoch={} max_epoch={}", subscriber, message.epoch(), max_epoch);
      claim.message.clear_is_generation_assumed();
      is_ledger_changed_ = true;
    }
    if (!contradicted_claim_ || contradicted_claim_->epoch() < message.epoch()) contradicted_claim_ = message;
  }
}

void ClaimJudge::judge_claims() {
  contradicted_claim_.reset();
  if (!claims_.empty()) {
    remove_claims([this](const Claim& claim) { return is_unattributable(claim.message); });
    compare_sealed_epoch();
    read_past_hashes();
    record_contradictions();
  }
  publish_ledger();
}

void ClaimJudge::publish_ledger() {
  const bool has_entries = contradicted_claim_ || !overruled_subscribers_.empty();
  if (!is_ledger_changed_ && (!has_entries || context_.now < next_send_time_)) return;
  next_send_time_ = context_.now + kSendInterval;
  pb::PeerMessage message;
  *message.mutable_claim_ledger() = make_ledger();
  if (std::exchange(is_ledger_changed_, false)) {
    buffer_.put_row(store::Table::kState, kLedgerKey, message.claim_ledger().SerializeAsString());
    buffer_.request_sync(store::Sync::kImmediate);
  }
  for (const pb::PaxosMember& peer : context_.core.get_peers()) context_.host.send_to_peer(peer.id(), message);
}

bool ClaimJudge::delays_service() const {
  return std::ranges::any_of(claims_, [this](const auto& entry) {
    const auto& [message, ticket, precedes_quorum, is_recorded] = entry.second;
    return is_recorded ||
           (precedes_quorum && (message.has_other_hash() || message.epoch() > get_store().get_state().epoch()));
  });
}

pb::ClaimLedger ClaimJudge::make_ledger() const {
  pb::ClaimLedger ledger;
  ledger.set_generation(get_generation());
  for (const auto& [subscriber, claim] : claims_) {
    if (claim.is_recorded) *ledger.add_claims() = claim.message;
  }
  ledger.mutable_overruled_subscribers()->Add(overruled_subscribers_.begin(), overruled_subscribers_.end());
  return ledger;
}

}  // namespace clustermap::replica
