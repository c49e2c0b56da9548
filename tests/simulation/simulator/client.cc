#include "simulator/client.h"

namespace clustermap::simulation {

pb::Command make_map_command(std::string_view body) {
  pb::Command command;
  command.set_body(std::string(body));
  return command;
}

pb::Command make_member_command(pb::Command::Kind kind, MemberId member_id) {
  pb::Command command;
  command.set_kind(kind);
  command.set_member_id(member_id);
  command.set_member_address(make_address(member_id));
  return command;
}

const Client::Request& Client::submit_command(Machine& machine, pb::Command command, bool is_single_epoch) {
  // One principal would reach its limit of faults, after which no request of it could finish in time.
  command.set_principal(command.body() == kUnstableCommand ? fmt::format("unstable-{}", requests_.size()) : "operator");
  command.set_request_id(std::to_string(requests_.size() + 1));
  Request& request = requests_.emplace_back(std::move(command), is_single_epoch);
  send_attempt(machine, request, request.command);
  return request;
}

void Client::repeat_random_request(Machine& machine) {
  if (requests_.empty()) return;
  Request& request = requests_[requests_.size() - 1 - scheduler_.draw_number(std::min<size_t>(requests_.size(), 16))];
  if (request.is_finished() && !request.result) return;
  pb::Command command = request.command;
  if (scheduler_.draw_chance(0.3)) command.set_kind(pb::Command::CANCEL);
  send_attempt(machine, request, command);
}

size_t Client::retry_unknown_requests(Machine& machine) {
  size_t unknown_count = 0;
  for (Request& request : requests_) {
    if (request.is_finished()) continue;
    ++unknown_count;
    pb::Command command = request.command;
    // The retry of a membership command may be refused forever, which says nothing about its first attempt.
    if (command.kind() != pb::Command::MAP) command.set_kind(pb::Command::CANCEL);
    send_attempt(machine, request, command);
  }
  return unknown_count;
}

void Client::send_attempt(Machine& machine, Request& request, const pb::Command& command) {
  ++request.attempt_count;
  if (machine.get_node() == nullptr) ++request.refusal_count;
  pb::ReplicaRequest::Submit submit;
  submit.set_single_epoch(request.is_single_epoch);
  *submit.add_commands() = command;
  machine.post_input([this, &machine, &request, submit = std::move(submit)](replica::Node& node) mutable {
    node.submit_commands(std::move(submit), [this, &machine, &request](const pb::ReplicaEvent::SubmitReply& reply) {
      cluster_.get_checker().check_machine(machine);
      handle_answer(request, reply.answers(0));
    });
  });
}

void Client::handle_answer(Request& request, const pb::SubmitAnswer& answer) {
  const std::string& request_id = request.command.request_id();
  if (answer.has_unknown()) {
    return scheduler_.record_event("answer_unknown", "request={} {}", request_id, answer.unknown().message());
  }
  if (answer.has_refused()) {
    scheduler_.record_event("answer_refused", "request={} {}", request_id, answer.refused().message());
    if (++request.refusal_count == request.attempt_count) cluster_.get_checker().record_refusal(request_id);
    return;
  }
  const pb::CommandResult& result = request.result.emplace(answer.result());
  scheduler_.record_event(result.has_error() ? "answer_rejected" : "answer_applied", "request={} epoch={} {}",
                          request_id, result.epoch(), result.error().message());
  cluster_.get_checker().check_acknowledgement(request.command, result);
  const bool is_abridged = !result.has_has_published_writes();
  check_invariant(!is_abridged || cluster_.get_options().settings.retention.result_count <
                                      replica::Settings().retention.result_count,
                  "acknowledgement: the answer to request {} is abridged, although this run trims no result",
                  request_id);
  check_invariant(
      !request.is_single_epoch || is_abridged || result.has_error() || result.epoch() == result.input_epoch(),
      "epochs: request {} was executed for epoch {} but sealed into epoch {}", request_id, result.input_epoch(),
      result.epoch());
  acknowledged_epoch_ = std::max<EpochNumber>(acknowledged_epoch_, result.epoch());
  if (!result.has_error()) newest_applied_number_ = std::max(newest_applied_number_, std::stoul(request_id));
}

void Client::start_read(Machine& machine) {
  const EpochNumber expected_epoch = std::max(acknowledged_epoch_, cluster_.get_checker().get_published_epoch());
  const auto stage = read_count_ % 2 == 0 ? replica::Stage::kSynced : replica::Stage::kChosen;
  const auto urgency = scheduler_.draw_chance(0.5) ? paxos::Urgency::kImmediate : paxos::Urgency::kPeriodic;
  machine.post_input([this, &machine, expected_epoch, stage, urgency](replica::Node& node) {
    node.wait_for_read_barrier(stage, urgency, [this, &machine, expected_epoch, stage](bool is_passed) {
      if (!is_passed) return;
      const EpochNumber epoch = machine.get_node()->get_published_state(stage).epoch;
      scheduler_.record_event("read_passed", "member={} epoch={}", machine.get_id(), epoch);
      check_invariant(epoch >= expected_epoch, "stale read: member {} served epoch {}, expected at least {}",
                      machine.get_id(), epoch, expected_epoch);
      ++read_count_;
    });
  });
}

std::optional<Duration> Client::wait_for_write(const std::vector<Machine*>& machines, Duration timeout) {
  const Duration start_time = scheduler_.get_time();
  const size_t earlier_count = requests_.size();
  for (Duration elapsed_time{}; elapsed_time < timeout; elapsed_time = scheduler_.get_time() - start_time) {
    for (Machine* machine : machines) submit_command(*machine, make_map_command("t/probe"));
    const Duration interval = std::min<Duration>(100ms + elapsed_time / 4, timeout - elapsed_time);
    if (scheduler_.run_until([&] { return newest_applied_number_ > earlier_count; }, interval)) {
      return scheduler_.get_time() - start_time;
    }
  }
  return std::nullopt;
}

}  // namespace clustermap::simulation
