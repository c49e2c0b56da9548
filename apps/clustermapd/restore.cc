#include "restore.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "certificates.h"
#include "file_owner.h"
#include "net/ed25519.h"
#include "net/event_loop.h"
#include "node.h"
#include "records/epoch_proof.h"
#include "restore/plan.h"
#include "restore_check.h"
#include "restore_inputs.h"
#include "sandbox/activation.h"
#include "sandbox/budget_check.h"
#include "sandbox/embedded_module.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

// Half of the integers that JSON numbers hold exactly.
constexpr uint64_t kMaxMinimum = uint64_t{1} << 52;
// Covers the elections of a generation of which only an epoch is known.
constexpr int64_t kMaxElectionMarginMs = 1000 * replica::kMsPerBallotRound;

struct RestoreOptions {
  fs::path config_file;
  std::vector<fs::path> backup_files, member_directories, cache_directories;
  fs::path source;
  bool is_own_store_source = false;
  fs::path admin_token_file;
  bool accepts_failing_record = false;
  restore::Decisions decisions;
};

void print_warning(const std::string& text) { fmt::print(stderr, "clustermapd: warning: {}\n", text); }

// Makes `records` those of a finalized cluster of this release.
void convert_records(RecordSet& records) {
  const auto apply_result = [&](const Result<pb::WriteSet>& result) {
    if (!result) throw std::runtime_error("cannot convert the restored map: " + result.error().message);
    apply_writes(records, result->writes());
  };
  apply_result(sandbox::activate_embedded_module(records, sandbox::get_embedded_module()));
  apply_result(sandbox::rebuild_derived_records(records, sandbox::get_embedded_module()));
  // The source's module may misread the records of a cache, and knows no generation, so there is no rollback to it.
  records.delete_record(kPreviousCodeKey);
  // Whoever has read a backup knows the previous key.
  records.put_record(kEpochProofKey, net::generate_challenge());
  // A cache may have a larger map than its base's budget permits. The reserves then start at that size.
  const MapSize size{static_cast<int64_t>(records.get_record_count()), static_cast<int64_t>(records.get_byte_count())};
  records.put_record(kMapBudgetKey,
                     sandbox::encode_map_budget(decode_map_budget(records.find_record(kMapBudgetKey)), size));
}

// The other members can get the generation only from this one.
void check_own_key(const NodeConfig& config, const restore::Plan& plan) {
  net::TlsContext tls_context(config.tls, net::TlsContext::Mode::kVerifyPeer);
  const Status status = tls_context.check_key(net::PeerIdentity(tls_context.get_own_identity()), &plan.records);
  if (status || plan.member_addresses.size() == 1) return;
  throw std::runtime_error(
      fmt::format("{}, so the other members would refuse this one; replace its identity.pem with one from `clustermapd "
                  "certificate issue`, or restore on another member",
                  status.error().message));
}

void check_records(const RecordSet& records) try {
  const std::optional<std::string> key = find_failing_key(records);
  if (!key) return;
  throw std::runtime_error(
      fmt::format("this release fails on the record {:?}; use another backup or the release that wrote the record, "
                  "or pass --accept-failing-record, and delete or replace the record after the start",
                  *key));
} catch (const std::system_error& error) {
  print_warning(fmt::format("the restored records are not checked: {}", error.what()));
}

pb::WriteSet compute_writes(const RecordSet& previous_records, const RecordSet& records) {
  pb::WriteSet write_set;
  previous_records.scan_records({}, {}, [&](std::string_view key, std::string_view /*value*/) {
    if (!records.find_record(key)) add_write(*write_set.mutable_writes(), key, std::nullopt);
    return true;
  });
  records.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    if (previous_records.find_record(key) != value) add_write(*write_set.mutable_writes(), key, value);
    return true;
  });
  return write_set;
}

// Returns a time above the ballots and the sync positions of the earlier generations, which members keep outside their
// stores. An epoch that is ahead of the clock shows an earlier restore with a later clock.
int64_t compute_min_log_time_ms(const restore::Evidence& evidence, EpochNumber first_epoch, int64_t now_ms) {
  const auto epoch_time_ms = static_cast<int64_t>(first_epoch / restore::kMaxEpochsPerMs);
  int64_t time_ms = 0;
  if (std::cmp_less(epoch_time_ms, restore::kMaxClockTimeMs))
    time_ms = epoch_time_ms + std::min(epoch_time_ms - now_ms, kMaxElectionMarginMs);
  for (const restore::Input& input : evidence.inputs) {
    const auto round = static_cast<int64_t>(input.last_position.first / (paxos::kMaxMemberId + 1));
    const int64_t elapsed_ms = std::max<int64_t>(now_ms - input.change_time_ms, 0);
    if (!input.is_cache) time_ms = std::max(time_ms, (round + 1) * replica::kMsPerBallotRound + elapsed_ms);
  }
  return time_ms;
}

Json describe_plan(const restore::Plan& plan) {
  Json fields{{"generation", {{"number", plan.generation.number}, {"id", plan.generation.id}}},
              {"epoch", plan.counters.epoch},
              {"log_index", plan.counters.command_index},
              {"source", plan.selection.source->name},
              {"source_epoch", plan.selection.state->epoch},
              {"admin_token_name", plan.admin_token_name}};
  for (const auto& [id, address] : plan.member_addresses) fields["members"][std::to_string(id)] = address;
  return fields;
}

std::string format_json(const Json& fields, int indent) {
  return fields.dump(indent, ' ', false, Json::error_handler_t::replace);
}

replica::NewGeneration make_generation(const restore::Plan& plan, const restore::Evidence& evidence, int64_t now_ms) {
  replica::NewGeneration generation{
      .former_member_ids = plan.former_member_ids,
      .counters = {plan.counters.epoch, plan.counters.command_index, plan.counters.pool_id},
      .time_ms = now_ms,
      .min_log_time_ms = compute_min_log_time_ms(evidence, plan.counters.epoch, now_ms),
      .last_result_epoch = plan.selection.common_history.last_epoch};
  for (const auto& [id, address] : plan.member_addresses) {
    pb::PaxosMember& member = *generation.members.add_members();
    member.set_id(id);
    member.set_address(address);
  }
  Json description{{"type", "cluster.restore"}};
  description.update(describe_plan(plan));
  generation.description = format_json(description, -1);
  return generation;
}

void read_inputs(const NodeConfig& config, RestoreOptions& options, InputReader& reader) {
  reader.add_member_directory(config.file.parent_path());
  for (const fs::path& directory : options.member_directories) reader.add_member_directory(directory);
  for (const fs::path& file : options.backup_files) reader.add_backup(file);
  for (const fs::path& directory : options.cache_directories) reader.add_cache(directory);
  if (options.is_own_store_source) options.source = config.file.parent_path();
  if (!options.source.empty()) options.decisions.source_index = reader.find_input(options.source);
}

void restore_cluster(RestoreOptions options) {
  const NodeConfig config = load_node_config(options.config_file);
  switch_to_owner(config.file.parent_path(), RootAccess::kKeep);
  lock_node(config);
  if (options.admin_token_file.empty()) options.admin_token_file = config.file.parent_path() / "admin.token";
  const bool prints_token = options.admin_token_file == "-";
  if (const auto status = fs::symlink_status(options.admin_token_file);
      !prints_token && fs::exists(status) && !fs::is_regular_file(status))
    throw std::runtime_error(fmt::format("--admin-token-file {} is no regular file; pass - to print the token",
                                         options.admin_token_file.string()));
  replica::MemberRestore member_restore(config);
  InputReader reader(config, member_restore);
  read_inputs(config, options, reader);
  const restore::Evidence& evidence = reader.complete_evidence();

  const std::string admin_token = generate_random_hex(32);
  restore::Environment environment{.member_id = config.member_id,
                                   .now_ms = net::get_unix_time_ms(),
                                   .random_bytes = net::generate_challenge(),
                                   .admin_token_sha256 = std::string(to_view(compute_sha256({admin_token})))};
  for (const auto& [id, endpoint] : config.members)
    environment.configured_addresses[id] = net::format_endpoint(endpoint);
  Result<restore::Plan> plan = restore::plan_restore(evidence, options.decisions, environment);
  if (!plan) throw std::runtime_error(plan.error().message);
  convert_records(plan->records);
  check_own_key(config, *plan);
  if (!options.accepts_failing_record) check_records(plan->records);

  const restore::Selection& selection = plan->selection;
  const store::StateStore& base =
      member_restore.load_base(selection.base->name, selection.base->is_damaged, selection.base_state->log_index);
  replica::NewGeneration generation = make_generation(*plan, evidence, environment.now_ms);
  generation.writes = compute_writes(base.get_installed_records(), plan->records);

  // The member's files change from here on, so the operator must get the result and its warnings.
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) std::signal(signal_number, SIG_IGN);
  // The file is written first, so that no generation starts without it, and replaces the previous one last.
  const fs::path new_token_file = options.admin_token_file.string() + ".new";
  if (!prints_token) os::write_file(new_token_file, admin_token + "\n");
  member_restore.replace_store(std::move(generation));
  if (prints_token) {
    fmt::print("{}\n", admin_token);
  } else {
    fs::rename(new_token_file, options.admin_token_file);
    os::sync_parent_directory(options.admin_token_file);
  }
  fmt::print(prints_token ? stderr : stdout, "{}\n", format_json(describe_plan(*plan), 2));
  std::ranges::for_each(plan->warnings, print_warning);
  fmt::print(stderr,
             "Start the members, and run `clustermapctl restore status` with the only valid token, which is in {}\n",
             prints_token ? "the standard output" : options.admin_token_file.string());
}

void add_input_options(CLI::App& command, RestoreOptions& options) {
  command.add_option("--config", options.config_file, "The member's config.toml; its directory is always an input")
      ->required();
  command.add_option("--file", options.backup_files, "A backup; may be repeated")->check(CLI::ExistingFile);
  command
      .add_option("--member-dir", options.member_directories,
                  "Another member's directory, or a copy of its *.bin files and data; may be repeated")
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--cache", options.cache_directories,
                  "A daemon's cache directory or an agent's state directory; may be repeated")
      ->check(CLI::ExistingDirectory);
}

void add_decision_options(CLI::App& command, RestoreOptions& options) {
  restore::Decisions& decisions = options.decisions;
  CLI::Option* source =
      command.add_option("--source", options.source, "An input of the generation to restore")->check(CLI::ExistingPath);
  command.add_flag("--from-survivor", options.is_own_store_source, "As --source with this member's directory")
      ->excludes(source);
  command
      .add_flag("--ignore-newer-inputs", decisions.ignores_newer_inputs,
                "Restore exactly the state of --source, and discard the later changes of its generation")
      ->needs(source);
  command
      .add_option_function<std::string>(
          "--pending-entries",
          [&decisions](const std::string& value) {
            using enum restore::PendingDecision;
            decisions.pending_entries = value == "apply" ? kApply : kDiscard;
          },
          "What to do with the results in the source's log that are not known to be chosen")
      ->check(CLI::IsMember({"apply", "discard"}));
  command
      .add_option("--members", decisions.member_ids, "ID,...: the new generation's members; by default the source's")
      ->delimiter(',')
      ->check(CLI::Range(MemberId{1}, MemberId{paxos::kMaxMemberId}));
  command.add_option("--admin-token-file", options.admin_token_file,
                     "Gets the only valid token; by default admin.token beside config.toml. With -, the token is "
                     "printed, and the summary goes to standard error");
  const auto range = CLI::Range(uint64_t{0}, kMaxMinimum);
  command
      .add_option_function<uint64_t>(
          "--min-epoch", [&decisions](uint64_t epoch) { decisions.minimum.epoch = epoch; },
          "An epoch that the new ones must exceed")
      ->check(range);
  command.add_option("--min-generation", decisions.min_generation_number, "A number that the generation must exceed")
      ->check(range);
  command.add_option("--min-pool-id", decisions.minimum.pool_id, "A pool id that the new ones must exceed");
  command.add_flag("--accept-damaged-store", decisions.accepts_damaged_store,
                   "Continue without the changes that a damaged store has lost");
  command.add_flag("--accept-failing-record", options.accepts_failing_record,
                   "Continue although this release fails on a restored record");
}

}  // namespace

void add_restore_command(CLI::App& backup) {
  CLI::App& command =
      *backup.add_subcommand("restore", "Start a new generation on one stopped member, from the newest input");
  const auto options = std::make_shared<RestoreOptions>();
  add_input_options(command, *options);
  add_decision_options(command, *options);
  command.callback([options] { restore_cluster(*options); });
}

}  // namespace clustermap::server
