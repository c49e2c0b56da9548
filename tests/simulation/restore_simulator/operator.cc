#include "operator.h"

#include <fmt/core.h>

#include "base/revocation.h"
#include "feed/position_table.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "plan_checks.h"

namespace clustermap::restore_simulation {
namespace {

constexpr int kMaxAttemptCount = 8;
constexpr int64_t kDayMs = 86'400'000;

std::string get_generation(const State& state) { return encode_generation(read_generation(state.records)); }

Input make_cache(const Daemon& daemon, int64_t copy_time_ms) {
  return {.name = "cache",
          .is_cache = true,
          .chosen = daemon.cache,
          .change_time_ms = copy_time_ms,
          .epoch_hashes = {daemon.epoch_hashes.begin(), daemon.epoch_hashes.lower_bound(daemon.cache.epoch)}};
}

std::set<std::string> list_token_names(const RecordSet& records) {
  std::set<std::string> names;
  records.scan_records(map::kTokenPrefix, {}, [&](std::string_view /*key*/, std::string_view value) {
    names.insert(map::decode_record<fb::Token>(value)->name()->str());
    return true;
  });
  return names;
}

}  // namespace

Operator::Operator(World& world, Statistics& statistics) : world_(world), statistics_(statistics) {
  constexpr std::array<int64_t, 4> kWrongOffsetsMs{-kDayMs, -30'000, 30'000, kDayMs};
  if (world.draw_chance(25)) clock_offset_ms_ = world.draw_element(kWrongOffsetsMs);
  const std::set<MemberId> member_ids = world.list_members();
  environment_.member_id = world.draw_element(member_ids);
  for (const MemberId id : member_ids) {
    environment_.configured_addresses[id] = "map:7100";
    if (id == environment_.member_id || world.draw_chance(60)) decisions_.member_ids.insert(id);
  }
  if (world.draw_chance(50)) decisions_.member_ids.clear();
  const int answer_percent = world.draw_chance(70) ? 100 : 50;
  for (const auto& [id, daemon] : world.daemons) {
    if (world.draw_chance(answer_percent)) answering_ids_.insert(id);
  }
}

void Operator::add_directory(const MemberDirectory& directory) {
  if (directory.store) evidence_.inputs.push_back(*directory.store);
  std::ranges::copy(directory.archives, std::back_inserter(evidence_.inputs));
  if (directory.counters) evidence_.observations.push_back(*directory.counters);
  evidence_.revocations.push_back(directory.revocations);
}

void Operator::gather_inputs() {
  add_directory(world_.directories[environment_.member_id]);
  const size_t own_input_count = evidence_.inputs.size();
  const int percent = world_.draw_chance(50) ? 70 : 20;
  for (const auto& [id, directory] : world_.directories) {
    if (id != environment_.member_id && world_.draw_chance(percent)) add_directory(directory);
  }
  if (evidence_.inputs.empty() || world_.draw_chance(percent))
    evidence_.inputs.push_back(world_.draw_chance(60) ? world_.copies.back() : world_.draw_element(world_.copies));
  if (const Daemon& daemon = world_.draw_element(world_.daemons).second;
      daemon.cache.epoch != 0 && world_.draw_chance(percent))
    evidence_.inputs.push_back(make_cache(daemon, 0));
  // The operator has copied these to the restoring machine.
  for (Input& input : std::span(evidence_.inputs).subspan(own_input_count))
    input.change_time_ms = world_.now_ms + clock_offset_ms_;
  has_wrong_file_times_ = clock_offset_ms_ != 0 && evidence_.inputs.size() > own_input_count;
}

void Operator::resolve_error(const Error& error) {
  ++statistics_["asked for " + error.field];
  if (error.field == "--source") {
    const auto newest =
        std::ranges::max_element(evidence_.inputs, {}, [](const Input& input) { return input.chosen.epoch; });
    decisions_.source_index =
        world_.draw_chance(70) ? newest - evidence_.inputs.begin() : world_.draw_below(evidence_.inputs.size());
  } else if (error.field == "--ignore-newer-inputs") {
    check_promise(world_.has_forked, "the restore reports a fork that did not happen");
    if (!decisions_.source_index) decisions_.source_index = world_.draw_below(evidence_.inputs.size());
    decisions_.ignores_newer_inputs = true;
  } else if (error.field == "--pending-entries") {
    decisions_.pending_entries =
        world_.draw_chance(70) ? restore::PendingDecision::kApply : restore::PendingDecision::kDiscard;
  } else if (error.field == "--min-epoch") {
    decisions_.minimum.epoch = 1;
    if (world_.draw_chance(70)) clock_offset_ms_ = 0;
  } else {
    check_promise(error.field == "--members", "no decision resolves the error: " + error.message);
    // If its own id was removed, the machine gets a new one.
    if (decisions_.member_ids == std::set{environment_.member_id}) {
      world_.directories[++world_.last_member_id] = world_.directories[environment_.member_id];
      environment_.member_id = world_.last_member_id;
      environment_.configured_addresses[environment_.member_id] = "map:7100";
    }
    decisions_.member_ids = {environment_.member_id};
  }
}

void Operator::run_offline_restore() {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    world_.advance_time(1000, 10'000);
    environment_.now_ms = world_.now_ms + clock_offset_ms_;
    environment_.random_bytes = world_.draw_bytes();
    environment_.admin_token_sha256 = world_.draw_bytes();
    const Result<restore::Plan> plan = restore::plan_restore(evidence_, decisions_, environment_);
    if (!plan) {
      resolve_error(plan.error());
      continue;
    }
    check_plan(*plan);
    check_inputs(world_, evidence_, *plan, statistics_);
    check_system_records(world_, *plan, statistics_);
    check_survivors(world_, evidence_, decisions_, *plan, statistics_);
    ++statistics_[plan->selection.source->is_cache ? "source is a cache" : "source is a store or a backup"];
    has_applied_unchosen_entry_ = plan->records.find_record(kUnchosenEntryKey).has_value();
    for (const Input& input : evidence_.inputs) seen_generations_.insert(get_generation(input.chosen));
    decisions_.member_ids.clear();
    for (const auto& [id, address] : plan->member_addresses) decisions_.member_ids.insert(id);
    world_.token_hashes.insert(environment_.admin_token_sha256);
    return world_.start_generation(*plan, environment_.member_id, environment_.now_ms);
  }
  check_promise(false, "the offline restore keeps asking for decisions");
}

void Operator::check_plan(const restore::Plan& plan) const {
  const restore::Selection& selection = plan.selection;
  const std::string generation = get_generation(selection.source->chosen);
  const bool is_unchosen = selection.state != &selection.source->chosen &&
                           world_.unchosen_chain_hashes.contains(selection.state->chain_hash);
  check_promise(!is_unchosen || decisions_.pending_entries == restore::PendingDecision::kApply,
                "an entry that was never chosen is applied without a decision");
  for (const Input& input : evidence_.inputs) {
    const bool is_comparable = !generation.empty() && get_generation(input.chosen) == generation;
    check_promise(is_comparable || decisions_.source_index || input.is_archive || &input == selection.source ||
                      get_generation(input.chosen) == get_generation(*selection.state),
                  "the source is selected among several generations");
    check_promise(plan.counters.epoch > input.chosen.epoch &&
                      plan.counters.command_index > input.chosen.command_index &&
                      plan.generation.number > read_generation(input.chosen.records).number,
                  "a counter does not exceed that of " + input.name);
    input.chosen.records.scan_records(kRevocationPrefix, {}, [&](std::string_view key, std::string_view value) {
      const bool is_omission = map::decode_record<fb::Revocation>(value)->reason()->str() != "revoked";
      check_promise(is_omission || plan.records.find_record(key), fmt::format("{} of {} is lost", key, input.name));
      return true;
    });
    if (!is_comparable || decisions_.ignores_newer_inputs) continue;
    check_promise(selection.state->epoch >= input.chosen.epoch &&
                      (selection.source->is_cache || selection.state->command_index >= input.chosen.command_index),
                  "the source is older than " + input.name);
    // The ballots of another branch have replaced nothing.
    const bool is_other_branch = world_.has_forked &&
                                 std::ranges::none_of(input.pending,
                                                      [&](const State& state) {
                                                        return state.chain_hash == selection.source->chosen.chain_hash;
                                                      }) &&
                                 input.chosen.chain_hash != selection.source->chosen.chain_hash;
    check_promise(!is_unchosen || is_other_branch || input.last_position.first <= selection.source->last_position.first,
                  "an entry is applied although a later ballot has replaced it in " + input.name);
  }
  for (const std::string& hash : world_.token_hashes)
    check_promise(!plan.records.find_record(map::make_token_key(hash)), "an earlier secret is valid");
  std::set<std::string> expected_names = list_token_names(selection.base_state->records);
  expected_names.insert(plan.admin_token_name);
  check_promise(list_token_names(plan.records) == expected_names &&
                    plan.records.find_record(map::make_token_key(environment_.admin_token_sha256)),
                "the tokens are not those of the base and the new one");
  check_promise(is_restoring(plan.records) && plan.records.find_record(map::make_flag_key("pause", "cluster")),
                "the generation does not start as restoring and paused");
}

pb::PositionReport Operator::collect_answers() {
  feed::PositionTable table;
  for (const DaemonId id : answering_ids_) {
    const Daemon& daemon = world_.daemons.at(id);
    pb::PositionReport::Answer answer;
    *answer.mutable_position() = feed::make_position({.epoch = daemon.cache.epoch,
                                                      .hash = daemon.cache.hash,
                                                      .sections = kPublishedSections,
                                                      .records = daemon.cache.records});
    if (daemon.high_water_mark > daemon.cache.epoch) {
      ++statistics_["answered with only a high-water mark"];
      answer.mutable_position()->set_epoch(daemon.high_water_mark);
      answer.mutable_position()->set_hash(daemon.mark_hash);
      answer.mutable_position()->clear_sections();
      if (daemon.mark_hash.empty()) hashless_ids_.insert(id);
    }
    answer.set_subscriber(std::to_string(id));
    answer.set_is_unknown(!world_.get_state().records.find_record(map::make_daemon_key(id)));
    if (daemon.has_reliable_mark && !answer.is_unknown()) table.add_reliable_daemon(id);
    if (daemon.cache.epoch != 0) seen_generations_.insert(get_generation(daemon.cache));
    table.add_answer(std::move(answer));
  }
  pb::PositionReport report;
  table.append_to_report(report);
  return report;
}

bool Operator::try_prepare_repetition(const restore::Judgement& judgement) {
  // It has no limit of its own, so steps that form a cycle exceed kMaxAttemptCount.
  const bool takes_cache = restore::list_next_steps(judgement).front().command.find("--cache") != std::string::npos &&
                           judgement.conflicts.front().position().sections() != 0 && world_.draw_chance(80);
  if (!takes_cache && !judgement.minimum_counters) return false;
  evidence_ = {};
  add_directory(world_.directories[environment_.member_id]);
  decisions_ = {.member_ids = decisions_.member_ids};
  if (takes_cache) {
    ++statistics_["repeated with a cache"];
    decisions_.source_index = evidence_.inputs.size();
    const Daemon& daemon = world_.daemons.at(std::stoul(judgement.conflicts.front().subscriber()));
    evidence_.inputs.push_back(make_cache(daemon, world_.now_ms + clock_offset_ms_));
  } else {
    ++statistics_["repeated with higher counters"];
    decisions_.minimum = {.epoch = judgement.minimum_counters->epoch, .pool_id = judgement.minimum_counters->pool_id};
    decisions_.min_generation_number = judgement.minimum_counters->generation_number;
  }
  return true;
}

void Operator::finish_restore(const restore::Judgement& judgement) {
  const RecordSet& records = world_.get_state().records;
  Result<pb::WriteSet> writes = restore::plan_finish(records, judgement, {});
  if (!writes) {
    restore::FinishRequest request{.incomplete_outcome = pb::RestoreState::LOSS_ACCEPTED};
    if (!judgement.conflicts.empty()) request.discarded_epoch = judgement.conflicts.front().position().epoch();
    writes = restore::plan_finish(records, judgement, request);
    check_promise(static_cast<bool>(writes), "the restore cannot be finished, although the loss is accepted");
  }
  awaited_daemon_ids_ = world_.list_up_daemons();
  RecordSet finished_records = records;
  apply_writes(finished_records, writes->writes());
  outcome_ = read_restore_state(finished_records);
  ++statistics_[outcome_.outcome() == pb::RestoreState::COMPLETE ? "complete" : "loss accepted"];
  world_.finish_restore(*writes);
  for (const DaemonId id : answering_ids_)
    check_promise(world_.try_feed_daemon(world_.daemons.at(id)),
                  fmt::format("daemon {} has answered, and refuses the map", id));
}

bool Operator::restore_cluster() {
  gather_inputs();
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    run_offline_restore();
    if (world_.draw_chance(20)) world_.apply_restoring_command(environment_.member_id);
    if (world_.draw_chance(7)) return false;
    const restore::Judgement judgement = restore::judge_restore(world_.get_state().records, collect_answers());
    check_promise(!restore::list_next_steps(judgement).empty(), "the status names no next step");
    if (try_prepare_repetition(judgement)) continue;
    finish_restore(judgement);
    return true;
  }
  throw std::runtime_error("the finish keeps asking for another restore");
}

}  // namespace clustermap::restore_simulation
