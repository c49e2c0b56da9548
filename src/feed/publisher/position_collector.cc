#include "feed/publisher/position_collector.h"

#include "feed/session_proof.h"
#include "map/keys.h"
#include "map/racks.h"
#include "protocol/agent.pb.h"
#include "protocol/framing.h"
#include "protocol/generation_records.h"

namespace clustermap::feed {
namespace {

std::string describe_host(const RecordReader& records, const Identity& identity, bool is_known) {
  const std::string address = map::format_ip_address(identity.address.ip);
  if (identity.kind == Identity::Kind::kAgent) return identity.name + " at " + address;
  const auto* daemon = is_known && identity.is_daemon()
                           ? map::find_decoded<fb::Daemon>(records, map::make_daemon_key(identity.daemon_id))
                           : nullptr;
  return daemon == nullptr ? address : daemon->host()->str() + " at " + address;
}

}  // namespace

void PositionCollector::select_generation(const std::string& encoded_generation) {
  if (std::exchange(generation_, encoded_generation) == encoded_generation) return;
  table_ = {};
  ancestry_ = read_ancestry(context_.get_records());
}

void PositionCollector::add_report(const Identity& sender, bool is_known, const pb::PositionReport& report) {
  if (generation_.empty() || report.restoring_generation() != generation_) return;
  const bool is_relay = sender.kind == Identity::Kind::kRelay;
  for (const pb::PositionReport::Answer& answer : report.answers()) {
    add_answer(sender, is_known, answer);
    if (!is_relay) break;
  }
  if (!is_known) return;
  const RecordReader& records = context_.get_records();
  const std::string_view rack = is_relay ? map::find_relay_rack(records, sender.name) : "";
  for (const DaemonId id : report.reliable_daemon_ids()) {
    const bool may_speak = is_relay ? rack.empty() || map::find_daemon_rack(records, id) == rack
                                    : sender.is_daemon() && sender.daemon_id == id;
    if (may_speak && records.find_record(map::make_daemon_key(id))) table_.add_reliable_daemon(id);
  }
  if (sender.kind != Identity::Kind::kAgent) return;
  for (const std::string& proof : report.daemon_proofs()) add_attached_daemon(sender, proof);
}

void PositionCollector::add_hello(const Identity& sender, bool is_known, const pb::SubscriberHello& hello) {
  pb::PositionReport::Answer answer;
  answer.mutable_position()->set_epoch(hello.epoch());
  answer.mutable_position()->set_hash(hello.hash());
  answer.mutable_position()->set_sections(hello.sections() == 0 ? kPublishedSections : hello.sections());
  add_answer(sender, is_known, std::move(answer));
}

void PositionCollector::add_answer(const Identity& sender, bool is_known, pb::PositionReport::Answer answer) {
  if (sender.kind != Identity::Kind::kRelay || answer.subscriber().empty()) {
    answer.set_subscriber(describe_identity(sender));
    answer.set_host(describe_host(context_.get_records(), sender, is_known));
  }
  // A relay keeps no cache that could be the source of a restore.
  if (sender.kind == Identity::Kind::kRelay && answer.subscriber() == describe_identity(sender))
    answer.mutable_position()->clear_sections();
  answer.set_is_unknown(answer.is_unknown() || !is_known);
  // A relay that is no member still has the lost generation, so only its history shows its branch.
  const std::string* own_hash = history_.find_hash(answer.position().epoch());
  const bool may_have_diverged = (own_hash == nullptr || *own_hash != answer.position().hash()) &&
                                 may_be_of_other_branch(ancestry_, answer.position());
  table_.add_answer(std::move(answer), may_have_diverged);
}

void PositionCollector::add_attached_daemon(const Identity& agent, std::string_view encoded_proof) {
  pb::SessionProof proof;
  pb::AttachmentRequest::Hello hello;
  if (!parse_message(encoded_proof, proof) || !parse_message(proof.signed_hello().hello(), hello)) return;
  Identity daemon;
  decode_identity(hello.subscriber(), daemon);
  if (daemon.is_daemon() && !table_.has_reliable_daemon(daemon.daemon_id) &&
      is_daemon_of_host(context_.get_records(), daemon, agent.name) &&
      is_valid_session_proof(proof, daemon, agent.public_key)) {
    table_.add_reliable_daemon(daemon.daemon_id);
  }
}

void PositionCollector::append_to_report(pb::PositionReport& report) const {
  report.set_restoring_generation(generation_);
  table_.append_to_report(report);
}

}  // namespace clustermap::feed
