#include "replica/server/server.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/record_format.h"
#include "replica/server/member_files.h"
#include "replica/server/start_permit.h"

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;

constexpr auto kTickInterval = 10ms;
constexpr auto kStatusInterval = 200ms;
constexpr auto kShutdownTimeout = 1s;
constexpr auto kMembersWriteTimeout = 100ms;
constexpr uint64_t kLowDiskBytes = 1 << 30;

NodeOptions add_disk_verdict(NodeOptions options, const store::DiskDatabase& database) {
  options.disk_verdict = database.check_store();
  return options;
}

std::string describe_free_space(const std::filesystem::path& directory, uint64_t available_bytes) {
  return fmt::format("the disk of {} has {} MiB free", directory.string(), available_bytes >> 20);
}

}  // namespace

Server::Server(const NodeConfig& config, NodeOptions options)
    : config_(config),
      busy_poll_time_(options.settings.busy_poll_time),
      tls_context_(config.tls, net::TlsContext::Mode::kVerifyPeer),
      database_(get_data_directory(config), make_database_handlers()),
      node_(add_disk_verdict(std::move(options), database_), database_, *this),
      worker_(loop_, config.module_directory, make_worker_handlers()),
      peers_(loop_, tls_context_, config, node_.get_generation_guard(), make_peer_handlers()),
      roles_(
          loop_, config.member_id, node_, peers_, [this] { schedule_flush(); },
          [this] { publish_status_if_reconfigured(); }),
      listener_(loop_, tls_context_, config, check_peer_, std::bind_front(&Server::adopt_channel, this)) {}

Server::Exit Server::run_event_loop() {
  spdlog::info("replica_started epoch={} applied_index={} suspect={}", node_.get_published_state().epoch,
               node_.get_store().get_state().applied_index(), node_.is_suspect());
  for (const int signal_number : {SIGTERM, SIGINT}) loop_.handle_signal(signal_number, [this] { begin_shutdown(); });
  tick_timer_.start_periodic(kTickInterval, [this] { handle_tick(); });
  handle_tick();
  loop_.run();
  return shutdown_deadline_ ? Exit::kTerminated : Exit::kRestart;
}

std::optional<pb::GenerationStamp> Server::get_superseding_stamp() const {
  const GenerationGuard& guard = node_.get_generation_guard();
  return node_.get_snapshot_exchange().has_foreign_rows() ? guard.get_stamp() : guard.get_superseding_stamp();
}

store::DiskDatabase::Handlers Server::make_database_handlers() {
  return {.on_progress =
              [this](store::WriteProgress progress) {
                loop_.post([this, progress] {
                  node_.handle_write_progress(progress);
                  schedule_flush();
                });
              },
          .on_failure =
              [this](const std::exception_ptr& failure) {
                loop_.post([this, failure] { handle_storage_failure(failure); });
              },
          .on_writable = [this] { loop_.post([this] { loop_.stop(); }); }};
}

WorkerClient::Handlers Server::make_worker_handlers() {
  return {.get_records = [this] { return node_.get_store().get_installed_records(); },
          .on_result =
              [this](pb::InvocationResult result) {
                node_.handle_worker_result(std::move(result));
                schedule_flush();
              },
          .on_loss =
              [this](WorkerClient::Loss loss) {
                node_.handle_worker_loss(loss == WorkerClient::Loss::kFaulted);
                schedule_flush();
              }};
}

PeerNetwork::Handlers Server::make_peer_handlers() {
  return {.on_message =
              [this](MemberId sender_id, pb::PeerMessage message) {
                if (message.has_indirect_message()) {
                  return roles_.forward_message(std::move(*message.mutable_indirect_message()));
                }
                if (message.has_routed_message()) {
                  return roles_.deliver_routed_message(std::move(*message.mutable_routed_message()));
                }
                node_.handle_peer_message(sender_id, std::move(message));
                // The reply leaves before the flush, which installs and seals the results that arrived with it.
                node_.deliver_replies();
                schedule_flush();
              },
          .on_partial_message = [this](MemberId sender_id) { node_.handle_partial_message(sender_id); },
          .on_disconnection =
              [this](MemberId peer_id) {
                node_.handle_peer_disconnection(peer_id);
                schedule_flush();
              },
          .check_peer = check_peer_,
          // A member that catches up may have installed a finalization and not yet its rollback, so it needs a quorum.
          .is_finalized =
              [this] { return node_.has_quorum() && has_record_format_6(node_.get_store().get_installed_reader()); }};
}

void Server::adopt_channel(pb::ProcessRole role, std::unique_ptr<Channel> channel) {
  if (role == pb::ROLE_REPLICA) return peers_.adopt_channel(std::move(channel));
  roles_.adopt_channel(role, std::move(channel), get_status());
}

void Server::handle_storage_failure(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const store::CorruptionError&) {
    throw;
  } catch (const std::runtime_error& error) {
    spdlog::error("storage_failed error={}", error.what());
    node_.handle_storage_failure(error.what());
    schedule_flush();
  }
}

void Server::add_read(HistoryThread& thread, const HistoryReader& reader, const net::Callback& on_done) {
  thread.add_task(reader, [this, on_done] {
    on_done();
    schedule_flush();
  });
}

void Server::publish_update(Stage stage, const pb::StateUpdate& update) {
  if (stage == Stage::kChosen && update.has_delta()) published_epoch_file_.record_delta(update.delta());
  roles_.publish_update(stage, update);
}

void Server::publish_snapshot(Stage stage) {
  if (stage == Stage::kChosen) published_epoch_file_.record_snapshot();
  roles_.publish_snapshot(stage);
}

void Server::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) loop_.post([this] { flush_node(); });
}

void Server::flush_node() {
  is_flush_scheduled_ = false;
  if (get_superseding_stamp()) return loop_.stop();
  const auto elapsed_time = std::chrono::duration_cast<Duration>(net::Clock::now() - node_time_);
  node_time_ += elapsed_time;
  node_.advance_time(elapsed_time);
  node_.flush_effects();
  peers_.announce_stamp();
  if (!is_start_permit_consumed_ && node_.get_store().get_installed_epoch() > 0) consume_start_permit();
  published_epoch_file_.drop_synced_deltas();
  if (checked_access_version_ != node_.get_access_version()) close_revoked_connections();
  const bool expects_input = node_.has_open_submissions() || node_.has_unresolved_commands();
  poll_deadline_ = node_time_ + (expects_input ? busy_poll_time_ : Duration());
  if (!is_polling_) poll_for_input();
  if (const auto delay = node_.get_flush_delay();
      delay && (!flush_timer_.is_pending() || node_time_ + *delay < flush_time_)) {
    flush_time_ = node_time_ + *delay;
    flush_timer_.start_once(*delay, [this] { schedule_flush(); });
  }
  const std::tuple summary(node_.has_quorum(), node_.is_suspect(), node_.get_leader_id());
  if (std::exchange(published_status_, summary) != summary) {
    spdlog::info("replica_state quorum={} suspect={} leader_id={} ballot={}", node_.has_quorum(), node_.is_suspect(),
                 node_.get_leader_id(), node_.get_core().get_ballot());
    publish_status();
  }
}

void Server::poll_for_input() {
  is_polling_ = net::Clock::now() < poll_deadline_;
  if (!is_polling_) return;
  loop_.post([this] {
    if (!is_flush_scheduled_) std::this_thread::yield();
    poll_for_input();
  });
}

void Server::close_revoked_connections() {
  checked_access_version_ = node_.get_access_version();
  peers_.close_revoked_connections();
}

void Server::handle_tick() {
  peers_.connect_to_peers(node_.get_core().get_peers());
  schedule_flush();
  if (net::Clock::now() >= next_status_time_) {
    close_revoked_connections();  // For the local deny list.
    revocations_.record_revocations();
    publish_status();
  }
  if (!shutdown_deadline_) return;
  const bool is_leader = node_.get_leader_id() == config_.member_id;
  const bool awaits_successor = is_transferring_ && (is_leader || node_.get_leader_id() == 0);
  if ((!awaits_successor && !node_.has_open_submissions()) || net::Clock::now() >= *shutdown_deadline_) loop_.stop();
}

bool Server::has_start_permit() {
  return replica::has_start_permit(config_.file.parent_path(), net::get_unix_time_ms());
}

void Server::consume_start_permit() try {
  is_start_permit_consumed_ = true;
  replica::consume_start_permit(config_.file.parent_path());
} catch (const std::system_error& error) {
  spdlog::error("start_permit_not_deleted error={}", error.what());
}

void Server::begin_shutdown() {
  if (shutdown_deadline_) return;
  shutdown_deadline_ = net::Clock::now() + kShutdownTimeout;
  is_transferring_ = static_cast<bool>(node_.transfer_leadership());
  schedule_flush();
}

pb::ReplicaStatus Server::get_status() const {
  const auto boot_time = std::chrono::floor<std::chrono::milliseconds>(os::BootClock::now().time_since_epoch());
  pb::ReplicaStatus status = node_.get_status();
  status.set_boot_time_ms(boot_time.count());
  status.set_lost_epoch(std::max<uint64_t>(status.lost_epoch(), published_epoch_file_.get_lost_epoch()));
  status.set_worker_restart_count(worker_.get_restart_count());
  const store::DiskDatabase::Statistics disk = database_.get_statistics();
  auto& metrics = *status.mutable_metrics();
  metrics["store_fsyncs_total"] = static_cast<double>(disk.sync_count);
  metrics["store_fsync_seconds_total"] = disk.sync_time.count();
  metrics["store_size_bytes"] = static_cast<double>(disk.size_bytes);
  if (disk.available_bytes) metrics["store_available_bytes"] = static_cast<double>(*disk.available_bytes);
  if (disk.available_bytes && *disk.available_bytes < kLowDiskBytes) {
    add_warning(status, "disk_low", describe_free_space(config_.data_directory, *disk.available_bytes),
                "free disk space; a member with a full disk stops voting");
  } else if (const auto& shortage = free_space_monitor_.get_shortage()) {
    add_warning(status, "disk_low", describe_free_space(shortage->directory, shortage->available_bytes),
                "free disk space; the member records revocations, members and quarantined records there");
  }
  if (const Status certificate = revocations_.check_own_certificate(); !certificate) {
    add_warning(status, "certificate_revoked", certificate.error().message,
                "stop a removed member; for a denied key, run `clustermapd certificate issue` and copy identity.pem");
  }
  if (!revocations_.get_write_error().empty()) {
    add_warning(status, "revocations_not_recorded", revocations_.get_write_error(),
                "repair the member's directory; until then, a restore without a store may revive denied keys");
  }
  if (worker_.is_interpreting()) {
    add_warning(status, "module_interpreted",
                "this member has no native build of the active module and applies commands slowly",
                "finalize the upgrade, or run the binary that embeds the active module");
  }
  if (!disk.damaged_stores.empty()) {
    add_warning(
        status, "store_damaged",
        fmt::format("this member found its store corrupt and kept it in {}", fmt::join(disk.damaged_stores, ", ")),
        "check the disk, and delete the kept files once the member has recovered from its peers");
  }
  return status;
}

// A status that is read after a barrier must reflect every acknowledged cluster operation.
void Server::publish_status_if_reconfigured() {
  std::string configuration = node_.get_core().get_configuration().SerializeAsString();
  configuration += node_.get_published_state().records.find_record(kModuleHashKey).value_or("");
  if (configuration == published_configuration_) return;
  published_configuration_ = std::move(configuration);
  publish_status();
}

void Server::publish_status() {
  next_status_time_ = net::Clock::now() + kStatusInterval;
  if (node_.has_quorum()) record_configuration();
  roles_.publish_status(get_status());
}

// A member that loses data/ must recover from the current members, not from those in its configuration file.
void Server::record_configuration() try {
  if (members_write_.valid()) {
    if (members_write_.wait_for(0s) != std::future_status::ready) return;
    members_write_.get();
  }
  const pb::PaxosConfiguration& configuration = node_.get_core().get_configuration();
  const std::string record = configuration.SerializeAsString();
  if (std::exchange(recorded_configuration_, record) == record) return;
  members_write_ = std::async(std::launch::async, record_members, std::cref(config_), configuration);
  // The write precedes the next status unless the disk stalls.
  members_write_.wait_for(kMembersWriteTimeout);
} catch (const std::system_error& error) {
  recorded_configuration_.clear();
  spdlog::error("members_not_recorded error={}", error.what());
}

}  // namespace clustermap::replica
