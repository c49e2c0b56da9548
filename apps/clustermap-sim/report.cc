#include "clustermap-sim/report.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/encoding.h"
#include "clustermap-sim/site_failure.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::sim {
namespace {

using Json = nlohmann::ordered_json;
using Latency = std::optional<TimeNs>;

// The latencies of one applied command, from its scheduled send.
struct Sample {
  TimeNs offset;  // From the start of the load.
  Latency commit;
  Latency propagation;
  Latency undisturbed;
  Latency daemons;
  Latency fence;
  uint32_t member_mask;
};

// Returns nullopt if no subscriber of `kind` received `epoch` during the measurement.
Latency measure_arrival(const Arrivals& arrivals, EpochNumber epoch, TimeNs EpochArrival::* kind, TimeNs start_time) {
  const auto entry = arrivals.find(epoch);
  if (entry == arrivals.end() || entry->second.*kind == 0) return std::nullopt;
  // A command that changes nothing names an epoch that may have arrived before it.
  return std::max<TimeNs>(entry->second.*kind - start_time, 0);
}

std::vector<Sample> collect_samples(const RunRecord& run, const Arrivals& arrivals) {
  std::vector<Sample> samples;
  for (const Command& command : run.commands) {
    if (!command.is_applied() || command.is_burst) continue;
    const auto measure_kind = [&](TimeNs EpochArrival::* kind) {
      return measure_arrival(arrivals, command.outcome.epoch, kind, command.scheduled_time);
    };
    samples.push_back({command.scheduled_time - run.start_time, command.answer_time - command.scheduled_time,
                       measure_kind(&EpochArrival::live), measure_kind(&EpochArrival::undisturbed),
                       measure_kind(&EpochArrival::daemons),
                       command.is_fence ? measure_kind(&EpochArrival::daemons) : std::nullopt,
                       command.outcome.member_mask});
  }
  std::ranges::sort(samples, {}, &Sample::offset);
  return samples;
}

// Nearest-rank percentiles in milliseconds, which are 0 if `count` is.
Json summarize_durations(std::vector<TimeNs> durations) {
  std::ranges::sort(durations);
  const auto get_percentile = [&](size_t percent) {
    return durations.empty() ? 0 : to_milliseconds(durations[(durations.size() * percent + 99) / 100 - 1]);
  };
  return {{"p50", get_percentile(50)},
          {"p99", get_percentile(99)},
          {"max", get_percentile(100)},
          {"count", durations.size()}};
}

Json summarize_samples(const std::vector<Sample>& samples, Latency Sample::* field) {
  std::vector<TimeNs> durations;
  for (const Sample& sample : samples) {
    if (sample.*field) durations.push_back(*(sample.*field));
  }
  return summarize_durations(std::move(durations));
}

Json build_timeline(const std::vector<Sample>& samples) {
  std::map<TimeNs, std::vector<Sample>> samples_by_second;
  for (const Sample& sample : samples) samples_by_second[sample.offset / to_nanoseconds(1)].push_back(sample);
  Json timeline = Json::array();
  for (const auto& [second, group] : samples_by_second) {
    timeline.push_back({{"second", second},
                        {"commit_ms", summarize_samples(group, &Sample::commit)},
                        {"propagation_ms", summarize_samples(group, &Sample::propagation)}});
  }
  return timeline;
}

Json summarize_machines(const RunRecord& run) {
  Json machines = Json::object();
  for (const auto& [name, arrivals] : run.machine_arrivals) {
    machines[name] = summarize_samples(collect_samples(run, arrivals), &Sample::propagation);
  }
  return machines;
}

Json count_statuses(const Commands& commands, const std::function<bool(const Command&)>& is_selected) {
  std::array<uint64_t, kStatusNames.size()> counts{};
  for (const Command& command : commands) {
    if (is_selected(command)) ++counts[static_cast<size_t>(command.outcome.status)];
  }
  Json object;
  for (size_t index = 0; index < counts.size(); ++index) object[std::string(kStatusNames[index])] = counts[index];
  return object;
}

// The longest time from a command's scheduled send until any command that is not older has been applied.
TimeNs find_max_write_gap(const Commands& commands) {
  std::vector<std::pair<TimeNs, TimeNs>> intervals;
  for (const Command& command : commands) {
    if (command.is_applied()) intervals.emplace_back(command.scheduled_time, command.answer_time);
    if (command.outcome.is_unavailable) intervals.emplace_back(command.scheduled_time, INT64_MAX);
  }
  std::ranges::sort(intervals, std::greater());
  TimeNs max_gap = 0;
  TimeNs first_answer_time = INT64_MAX;
  for (const auto& [scheduled_time, answer_time] : intervals) {
    first_answer_time = std::min(first_answer_time, answer_time);
    if (first_answer_time != INT64_MAX) max_gap = std::max(max_gap, first_answer_time - scheduled_time);
  }
  return max_gap;
}

std::vector<TimeNs> list_report_times(const RunRecord& run, const std::vector<DaemonId>& target_ids) {
  std::vector<TimeNs> times;
  for (const FailureReport& report : run.measurements.reports) {
    if (std::ranges::count(target_ids, report.target_id) > 0) times.push_back(report.time);
  }
  std::ranges::sort(times);
  return times;
}

// Counts the `changes` of the failed rack and their epochs, and times the last of those from `start_time`.
Json describe_rack_changes(const RunRecord& run, const std::multimap<DaemonId, EpochNumber>& changes,
                           const std::string& count_name, TimeNs start_time) {
  std::set<EpochNumber> epochs;
  size_t change_count = 0;
  for (const auto& [id, epoch] : changes) {
    if (std::ranges::count(run.rack_daemon_ids, id) == 0) continue;
    epochs.insert(epoch);
    ++change_count;
  }
  const Latency latency = measure_arrival(run.measurements.arrivals, epochs.empty() ? EpochNumber{} : *epochs.rbegin(),
                                          &EpochArrival::live, start_time);
  return {{count_name, change_count},
          {"epoch_count", epochs.size()},
          {"latency_ms", latency ? Json(to_milliseconds(*latency)) : Json()}};
}

Json describe_rack_failure(const RunRecord& run, const LivenessChanges& changes) {
  const std::vector<TimeNs> times = list_report_times(run, run.rack_daemon_ids);
  Json description{{"failed_count", run.rack_daemon_ids.size()}, {"report_count", times.size()}};
  description.update(describe_rack_changes(run, changes.downs, "down_count", times.empty() ? 0 : times.back()));
  return description;
}

Json summarize_single_failures(const RunRecord& run, const LivenessChanges& changes) {
  std::vector<TimeNs> durations;
  for (const DaemonId id : run.single_daemon_ids) {
    const std::vector<TimeNs> times = list_report_times(run, {id});
    const auto down = changes.downs.find(id);
    if (times.empty() || down == changes.downs.end()) continue;
    if (const Latency latency =
            measure_arrival(run.measurements.arrivals, down->second, &EpochArrival::live, times.back())) {
      durations.push_back(*latency);
    }
  }
  return summarize_durations(std::move(durations));
}

Json summarize_boots(const RunRecord& run, const LivenessChanges& changes) {
  std::vector<TimeNs> durations;
  for (const auto& [id, restart_time] : run.restart_times) {
    const auto boot = changes.boots.find(id);
    if (boot == changes.boots.end()) continue;
    if (const Latency latency =
            measure_arrival(run.measurements.arrivals, boot->second, &EpochArrival::live, restart_time)) {
      durations.push_back(*latency);
    }
  }
  return summarize_durations(std::move(durations));
}

// Has one duration for each applied command of `kind`.
Json summarize_mass_change(const RunRecord& run, MassChange kind) {
  std::vector<TimeNs> durations;
  for (const Command& command : run.commands) {
    if (command.mass_change != kind || !command.is_applied()) continue;
    durations.push_back(
        measure_arrival(run.measurements.arrivals, command.outcome.epoch, &EpochArrival::live, command.scheduled_time)
            .value_or(command.answer_time - command.scheduled_time));
  }
  return summarize_durations(std::move(durations));
}

// The latencies of the commands that were scheduled from `start_time` until `end_time`.
Json describe_interval(const RunRecord& run, const std::vector<Sample>& samples, TimeNs start_time, TimeNs end_time) {
  const std::vector<Sample> selected(
      std::ranges::lower_bound(samples, start_time - run.start_time, {}, &Sample::offset),
      std::ranges::lower_bound(samples, end_time - run.start_time, {}, &Sample::offset));
  return {{"commit_ms", summarize_samples(selected, &Sample::commit)},
          {"daemon_propagation_ms", summarize_samples(selected, &Sample::daemons)},
          {"propagation_ms", summarize_samples(selected, &Sample::propagation)}};
}

// Returns the start of the mass change, and the time at which the last subscriber of `subscriber_kind` held all of it.
std::pair<TimeNs, TimeNs> find_mass_change_interval(const RunRecord& run, MassChange kind,
                                                    TimeNs EpochArrival::* subscriber_kind) {
  TimeNs start_time = 0;
  TimeNs end_time = 0;
  for (const Command& command : run.commands) {
    if (command.mass_change != kind) continue;
    start_time = command.scheduled_time;
    const Latency latency =
        measure_arrival(run.measurements.arrivals, command.outcome.epoch, subscriber_kind, start_time);
    end_time = std::max(end_time, latency ? start_time + *latency : command.answer_time);
  }
  return {start_time, end_time};
}

// The measured load during each event.
Json describe_phases(const Options& options, const RunRecord& run, const std::vector<Sample>& samples) {
  Json phases = Json::object();
  if (options.burst_start_seconds) {
    const TimeNs start_time = run.start_time + to_nanoseconds(*options.burst_start_seconds);
    phases["burst"] =
        describe_interval(run, samples, start_time, start_time + to_nanoseconds(options.burst_duration_seconds));
  }
  if (options.site_failure_seconds) {
    const auto [start_time, end_time] = find_mass_change_interval(run, MassChange::kEvacuation, &EpochArrival::live);
    phases["site_failure"] =
        describe_interval(run, samples, run.site.failure_time, std::max(run.site.failure_time, start_time));
    phases["evacuation"] = describe_interval(run, samples, start_time, end_time);
    phases["site_return"] = describe_interval(run, samples, run.rack_return_time, run.site.recovery_time);
  }
  return phases;
}

Json describe_site_failure(const RunRecord& run, const LivenessChanges& changes) {
  if (run.site.instance_id.empty()) return Json::object();
  const auto measure_mass_change = [&](MassChange kind) {
    const auto [start_time, end_time] = find_mass_change_interval(run, kind, &EpochArrival::daemons);
    return to_milliseconds(end_time - start_time);
  };
  const Json downs = describe_rack_changes(run, changes.downs, "count", run.site.failure_time);
  const Json boots = describe_rack_changes(run, changes.boots, "count", run.rack_return_time);
  return {{"down_count", downs["count"]},
          {"down_epoch_count", downs["epoch_count"]},
          {"down_ms", downs["latency_ms"]},
          {"client_count", run.site.client_count},
          {"fence_ms", measure_mass_change(MassChange::kSiteFence)},
          {"evacuation_ms", measure_mass_change(MassChange::kEvacuation)},
          {"up_count", boots["count"]},
          {"up_epoch_count", boots["epoch_count"]},
          {"up_ms", boots["latency_ms"]},
          {"denied_count", run.site.denied_count}};
}

// A wave's epochs are those that mark the rack's daemons, or write acting sets or confirmations.
Json describe_waves(const RunRecord& run, const std::vector<Sample>& samples) {
  Json waves = Json::object();
  if (run.waves.empty()) return waves;
  std::set<EpochNumber> epochs;
  replay_history(run.history, [&](const EpochTransition& transition) {
    for (const std::string_view prefix : {map::kActingGroupPrefix, map::kAliveGroupPrefix}) {
      transition.visit_changed_keys(prefix, [&](std::string_view) { epochs.insert(transition.epoch); });
    }
    transition.visit_changed_keys(map::kDaemonPrefix, [&](std::string_view key) {
      const auto* before = map::find_decoded<fb::Daemon>(transition.previous_records, key);
      const auto* after = map::find_decoded<fb::Daemon>(transition.records, key);
      if (before == nullptr || after == nullptr || std::ranges::count(run.rack_daemon_ids, after->id()) == 0) return;
      if (before->up() != after->up() || before->is_in() != after->is_in()) epochs.insert(transition.epoch);
    });
  });
  for (const WaveRecord& wave : run.waves) {
    const std::vector<EpochNumber> own_epochs(epochs.upper_bound(wave.previous_epoch),
                                              epochs.upper_bound(wave.last_epoch));
    const TimeNs cause_time = wave.start_time + wave.cause_duration;
    const Latency latency =
        measure_arrival(run.measurements.arrivals, own_epochs.empty() ? EpochNumber{} : own_epochs.back(),
                        &EpochArrival::live, cause_time);
    const TimeNs end_time = cause_time + latency.value_or(0);
    std::vector<Sample> concurrent_samples;
    std::ranges::copy_if(samples, std::back_inserter(concurrent_samples), [&](const Sample& sample) {
      const TimeNs time = run.start_time + sample.offset;
      return time + sample.fence.value_or(0) >= wave.start_time && time <= end_time;
    });
    waves[wave.name] = {{"pg_count", wave.pg_count},
                        {"acting_request_count", wave.acting_request_count},
                        {"confirmation_count", wave.confirmation_count},
                        {"epoch_count", own_epochs.size()},
                        {"latency_ms", latency ? Json(to_milliseconds(*latency)) : Json()},
                        {"fence_ms", summarize_samples(concurrent_samples, &Sample::fence)}};
  }
  return waves;
}

Json describe_reconnection(const RunRecord& run) {
  std::vector<TimeNs> durations;
  TimeNs last_end_time = run.start_time;
  for (const Outage& outage : run.measurements.outages) {
    durations.push_back(outage.end_time - outage.start_time);
    last_end_time = std::max(last_end_time, outage.end_time);
  }
  return {{"outage_ms", summarize_durations(std::move(durations))},
          {"all_current_at_ms", to_milliseconds(last_end_time - run.start_time)},
          {"feed_start_count", run.measurements.feed_start_count},
          {"snapshot_count", run.measurements.snapshot_count},
          {"disconnects", run.measurements.disconnect_counts}};
}

Json describe_epochs(const History& history) {
  size_t delta_bytes = 0;
  for (const client::VerifiedEpoch& epoch : history) delta_bytes += epoch.delta ? epoch.delta->get_bytes().size() : 0;
  return {{"first", history.front().state.epoch},
          {"last", history.back().state.epoch},
          {"last_hash", encode_hex(history.back().state.hash)},
          {"mean_delta_bytes", delta_bytes / std::max<size_t>(history.size() - 1, 1)}};
}

Violations find_violations(const Options& options, const RunRecord& run, const LivenessChanges& changes) {
  Measurements observed{.hashes = run.measurements.hashes, .violations = run.measurements.violations};
  for (const client::VerifiedEpoch& epoch : run.history) record_hash(observed, epoch.state.epoch, epoch.state.hash);
  Violations violations = run.violations;
  check_outcomes(run.commands, run.history.front().state.records, violations);
  check_effects(run.commands, run.history, violations);
  if (options.site_failure_seconds) {
    check_evacuation(compute_map_size(options), run.site.instance_id, run.commands, run.history, violations);
  }
  std::set<DaemonId> failed_ids(run.rack_daemon_ids.begin(), run.rack_daemon_ids.end());
  failed_ids.insert(run.single_daemon_ids.begin(), run.single_daemon_ids.end());
  for (const auto& [id, restart_time] : run.restart_times) failed_ids.insert(id);
  check_down_daemons(changes, failed_ids, violations);
  violations.insert(violations.end(), observed.violations.begin(), observed.violations.end());
  return violations;
}

std::string format_latency_row(std::string_view label, const Json& summary) {
  if (summary["count"] == 0) return {};
  return fmt::format("  {:<28}p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms ({} samples)\n", label,
                     summary["p50"].get<double>(), summary["p99"].get<double>(), summary["max"].get<double>(),
                     summary["count"].get<size_t>());
}

// Lists the members of `object` that are neither 0 nor null.
std::string format_count_row(std::string_view label, const Json& object) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : object.items()) {
    if (value != 0 && !value.is_null()) parts.push_back(fmt::format("{} {}", name, value.dump()));
  }
  return parts.empty() ? "" : fmt::format("  {:<28}{}\n", label, fmt::join(parts, ", "));
}

}  // namespace

Json build_report(const Options& options, const RunRecord& run) {
  const std::vector<Sample> samples = collect_samples(run, run.measurements.arrivals);
  const LivenessChanges changes = find_liveness_changes(run.history, options.is_load_only ? 0 : options.daemon_count);
  TimeNs elapsed_time = options.is_interactive ? 1000 : to_nanoseconds(options.duration_seconds);
  for (const Sample& sample : samples) elapsed_time = std::max(elapsed_time, sample.offset + *sample.commit);
  return {
      {"seed", options.seed},
      {"start_unix_ms", run.start_unix_ms},
      {"subscriber_count", run.subscriber_count},
      {"library_subscriber_count", run.measurements.library_subscriber_count},
      {"agent_count", run.agent_count},
      {"lookup_count", run.measurements.lookup_count},
      {"generation_count", run.measurements.generation_count},
      {"compaction_count", run.measurements.compaction_count},
      {"process_count", run.process_count},
      {"clock_error_ms", to_milliseconds(run.clock_error)},
      {"poison_mode", run.supports_injection ? "injected" : "substituted"},
      {"commands", count_statuses(run.commands, [](const Command& command) { return !command.is_burst; })},
      {"burst_commands", count_statuses(run.commands, &Command::is_burst)},
      {"burst_duration_s", options.burst_start_seconds ? options.burst_duration_seconds : options.duration_seconds},
      {"faults",
       count_statuses(run.commands, [](const auto& command) { return command.outcome.error_code == "fault"; })},
      {"unavailable",
       count_statuses(run.commands,
                      [](const auto& command) { return command.outcome.is_unavailable && !command.is_burst; })},
      {"applied_per_second",
       std::round(static_cast<double>(samples.size()) * 1e4 / to_milliseconds(elapsed_time)) / 10},
      {"max_write_gap_ms", to_milliseconds(find_max_write_gap(run.commands))},
      {"commit_ms", summarize_samples(samples, &Sample::commit)},
      {"propagation_ms", summarize_samples(samples, &Sample::propagation)},
      {"undisturbed_propagation_ms", summarize_samples(samples, &Sample::undisturbed)},
      {"daemon_propagation_ms", summarize_samples(samples, &Sample::daemons)},
      {"fence_ms", summarize_samples(samples, &Sample::fence)},
      {"mass_fence_ms", summarize_mass_change(run, MassChange::kFence)},
      {"mass_reweight_ms", summarize_mass_change(run, MassChange::kReweight)},
      {"rack_failure", describe_rack_failure(run, changes)},
      {"rack_return", describe_rack_changes(run, changes.boots, "up_count", run.rack_return_time)},
      {"site_failure", describe_site_failure(run, changes)},
      {"phases", describe_phases(options, run, samples)},
      {"peering", describe_waves(run, samples)},
      {"single_failure_ms", summarize_single_failures(run, changes)},
      {"boot_ms", summarize_boots(run, changes)},
      {"reconnection", describe_reconnection(run)},
      {"epochs", describe_epochs(run.history)},
      {"violations", find_violations(options, run, changes)},
      {"rack_relays", {{"relay_count", run.relay_count}, {"rack_fed_agent_count", run.rack_fed_agent_count}}},
      {"machines", summarize_machines(run)},
      {"timeline", build_timeline(samples)},
  };
}

std::string format_summary(const Json& report) {
  std::string text = fmt::format("Report for {} subscribers, {} applied commands/s\n",
                                 report["subscriber_count"].dump(), report["applied_per_second"].dump());
  text += format_count_row("Commands", report["commands"]);
  text += format_count_row("  poison that trapped", report["faults"]);
  text += format_count_row("  no quorum or overload", report["unavailable"]);
  text += format_count_row("Burst commands", report["burst_commands"]);
  text += format_latency_row("Commit", report["commit_ms"]);
  text += format_latency_row("In every subscriber's map", report["propagation_ms"]);
  text += format_latency_row("Fence at every daemon", report["fence_ms"]);
  text += format_latency_row("Mass fence", report["mass_fence_ms"]);
  text += format_latency_row("Mass reweight", report["mass_reweight_ms"]);
  if (report["site_failure"].empty()) {
    text += format_count_row("Rack failure", report["rack_failure"]);
    text += format_count_row("Rack return", report["rack_return"]);
  }
  text += format_count_row("Site failure", report["site_failure"]);
  for (const auto& [name, phase] : report["phases"].items()) {
    text += format_latency_row("During " + name, phase["propagation_ms"]);
    text += format_latency_row("  at every daemon", phase["daemon_propagation_ms"]);
  }
  for (const auto& [name, wave] : report["peering"].items()) {
    Json counts = wave;
    counts.erase("fence_ms");
    text += format_count_row("Peering: " + name, counts) + format_latency_row("  fences meanwhile", wave["fence_ms"]);
  }
  text += format_latency_row("Single daemon failure", report["single_failure_ms"]);
  text += format_latency_row("Daemon restart", report["boot_ms"]);
  text += format_latency_row("Disconnected until current", report["reconnection"]["outage_ms"]);
  text += fmt::format("  {:<28}{:.1f} ms\n", "Longest write gap", report["max_write_gap_ms"].get<double>());
  for (const Json& violation : report["violations"]) text += "VIOLATION " + violation.get<std::string>() + "\n";
  if (!report["violations"].empty()) return text + "FAILED\n";
  return text + fmt::format("PASSED: no violation; every subscriber verified epoch {} with hash {:.16}\n",
                            report["epochs"]["last"].dump(), report["epochs"]["last_hash"].get<std::string>());
}

std::string format_samples(const RunRecord& run) {
  std::string text = "scheduled_ms,commit_ms,propagation_ms,undisturbed_propagation_ms,fence_ms,member_mask\n";
  for (const Sample& sample : collect_samples(run, run.measurements.arrivals)) {
    text += fmt::to_string(to_milliseconds(sample.offset));
    for (const Latency& latency : {sample.commit, sample.propagation, sample.undisturbed, sample.fence}) {
      text += latency ? fmt::format(",{}", to_milliseconds(*latency)) : ",";
    }
    text += fmt::format(",{}\n", sample.member_mask);
  }
  return text;
}

}  // namespace clustermap::sim
