#include "feed/publisher/claim_collector.h"

#include <fmt/format.h>

#include <charconv>

#include "base/generation.h"
#include "feed/rack_authority.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "records/epoch_proof.h"

namespace clustermap::feed {
namespace {

using Kind = Identity::Kind;

// A subscriber that is ahead only because another relay was faster is overtaken within this time.
constexpr std::chrono::milliseconds kReportDelay{200};
constexpr std::chrono::seconds kRepetitionInterval{1};
constexpr int kMaxForwarderCount = 8;

std::string format_subscriber(const Identity& identity) {
  if (identity.is_daemon()) return fmt::format("daemon:{}", identity.daemon_id);
  if (identity.kind == Kind::kClient) return "client:" + identity.name;
  return fmt::format("{}:{}", identity.kind == Kind::kAgent ? "agent" : "relay", identity.name);
}

bool is_listed(const RecordReader& records, const pb::EpochClaim& claim) {
  const std::string_view subscriber = claim.subscriber();
  const std::string_view name = subscriber.substr(subscriber.find(':') + 1);
  if (subscriber.starts_with("agent:")) return map::is_agent_key(records, name, claim.public_key());
  if (subscriber.starts_with("relay:")) return map::is_valid_name(name) && check_relay_listed(records, name);
  uint32_t daemon_id = 0;
  std::from_chars(name.begin(), name.end(), daemon_id);
  return subscriber == format_subscriber({.kind = Kind::kDaemon, .daemon_id = daemon_id}) &&
         map::is_daemon_key(records, daemon_id, claim.public_key());
}

bool has_valid_subscriber(const pb::EpochClaim& claim) {
  const std::string_view subscriber = claim.subscriber();
  const size_t separator = subscriber.find(':');
  return separator != std::string_view::npos && map::is_valid_name(subscriber.substr(0, separator)) &&
         map::is_valid_name(subscriber.substr(separator + 1));
}

pb::EpochClaim make_claim(const Identity& identity, const pb::MapPosition& position, bool needs_proof) {
  pb::EpochClaim claim;
  claim.set_subscriber(format_subscriber(identity));
  if (identity.kind != Kind::kRelay) claim.set_public_key(identity.public_key);
  claim.set_epoch(position.epoch());
  claim.set_hash(position.hash());
  claim.set_proof(position.proof());
  claim.set_needs_proof(needs_proof);
  claim.set_is_generation_assumed(position.is_generation_assumed());
  return claim;
}

// A relay cannot check a proof, so any number of clients must not displace the claim of one daemon.
auto get_rank(const pb::EpochClaim& claim) { return std::pair(!claim.needs_proof(), claim.epoch()); }

bool is_booted_process(const RecordReader& records, const Identity& identity) {
  if (!identity.is_daemon() || identity.instance_id.empty()) return false;
  const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(identity.daemon_id));
  return daemon != nullptr && map::to_view(daemon->instance_id()) == identity.instance_id;
}

bool has_valid_forwarders(const pb::EpochClaim& claim) {
  return claim.forwarders_size() < kMaxForwarderCount && std::ranges::all_of(claim.forwarders(), map::is_valid_name);
}

}  // namespace

bool ClaimCollector::is_verified(EpochNumber epoch, const std::string& hash) const {
  if (hash.empty()) return epoch <= history_.get_newest_epoch();
  const std::string* own_hash = history_.find_hash(epoch);
  return epoch == 0 || (own_hash != nullptr && *own_hash == hash);
}

std::string ClaimCollector::get_generation() const {
  return encode_generation(read_generation(context_.get_records()));
}

pb::MapPosition ClaimCollector::get_hello_position(const Identity& identity, const pb::SubscriberHello& hello) const {
  if (hello.has_position()) return hello.position();
  pb::MapPosition position;
  position.set_is_generation_assumed(!is_booted_process(context_.get_records(), identity));
  position.set_generation(get_generation());
  position.set_epoch(hello.epoch());
  position.set_hash(hello.hash());
  return position;
}

bool ClaimCollector::is_claim(const pb::MapPosition& position) const {
  return !position.generation().empty() && !is_verified(position.epoch(), position.hash());
}

void ClaimCollector::add_mark(const Identity& identity, const pb::MapPosition& mark) {
  if (!mark.proof().empty()) add_claim(make_claim(identity, mark, /*needs_proof=*/true));
}

void ClaimCollector::add_position(const Identity& identity, const pb::MapPosition& position, bool is_authorized) {
  const bool needs_proof = !is_authorized || identity.kind == Kind::kClient;
  if ((needs_proof && position.proof().empty()) || !is_claim(position) || position.generation() != get_generation())
    return;
  pb::EpochClaim claim = make_claim(identity, position, needs_proof);
  if (!needs_proof && claim.is_generation_assumed() && claim.epoch() > history_.get_newest_epoch())
    assumed_claims_[claim.subscriber()] = claim;
  add_claim(std::move(claim));
}

void ClaimCollector::repeat_assumed_claims(TimePoint now) {
  if (assumed_claims_.empty() || now < repetition_time_) return;
  repetition_time_ = now + kRepetitionInterval;
  auto previous_claims = std::exchange(assumed_claims_, {});
  for (const auto& [id, downstream] : context_.downstreams) {
    if (!downstream->needs_hash_check || downstream->sent_epoch <= history_.get_newest_epoch()) continue;
    auto entry = previous_claims.extract(format_subscriber(downstream->identity));
    if (entry.empty() || entry.mapped().hash() != downstream->cached_hash) continue;
    add_claim(entry.mapped());
    assumed_claims_.insert(std::move(entry));
  }
}

void ClaimCollector::add_report(const Identity& relay, const pb::ClaimReport& report) {
  if (report.claims_size() > kMaxReportedClaims || report.generation().empty() ||
      report.generation() != get_generation()) {
    return;
  }
  for (pb::EpochClaim claim : report.claims()) {
    if (!has_valid_forwarders(claim) || (!claim.needs_proof() && !is_listed(context_.get_records(), claim))) continue;
    claim.add_forwarders(format_subscriber(relay));
    add_claim(std::move(claim));
  }
}

void ClaimCollector::add_claim(pb::EpochClaim claim) {
  if (claim.hash().size() > sizeof(Digest) || claim.proof().size() > kEpochProofBytes) return;
  if (claim.needs_proof()) claim.clear_public_key();
  if ((claim.needs_proof() && !has_valid_subscriber(claim)) || is_verified(claim.epoch(), claim.hash())) return;
  if (std::string generation = get_generation(); report_.claims().empty() || report_.generation() != generation) {
    report_.Clear();
    report_.set_generation(std::move(generation));
    report_time_ = context_.host.get_time() + kReportDelay;
  }
  auto& claims = *report_.mutable_claims();
  auto replaced = std::ranges::find_if(claims, [&](const pb::EpochClaim& other) {
    return other.subscriber() == claim.subscriber() && other.needs_proof() == claim.needs_proof();
  });
  if (replaced == claims.end() && claims.size() < kMaxReportedClaims) return claims.Add(std::move(claim));
  if (replaced == claims.end()) replaced = std::ranges::min_element(claims, {}, get_rank);
  if (get_rank(*replaced) < get_rank(claim)) *replaced = std::move(claim);
}

void ClaimCollector::report_claims(TimePoint now) {
  repeat_assumed_claims(now);
  if (report_.claims().empty() || now < report_time_) return;
  pb::ClaimReport report = std::exchange(report_, {});
  auto& claims = *report.mutable_claims();
  claims.erase(std::remove_if(claims.begin(), claims.end(),
                              [this](const pb::EpochClaim& claim) { return is_verified(claim.epoch(), claim.hash()); }),
               claims.end());
  if (!claims.empty()) context_.upstream.report_claims(report);
}

}  // namespace clustermap::feed
