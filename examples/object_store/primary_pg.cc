#include "primary_pg.h"

#include <iostream>
#include <syncstream>
#include <thread>

#include "peering.h"

namespace object_store {
namespace {

constexpr Duration kRetryDelay{200};
constexpr Duration kCheckpointInterval{3000};
constexpr size_t kBackfillBatchSize = 64;

}  // namespace

void PrimaryPg::start() { std::thread(&PrimaryPg::run_interval, shared_from_this()).detach(); }

void PrimaryPg::stop() {
  set_state(State::kStopped);
  pg_.end_interval();
}

void PrimaryPg::run_interval() {
  std::set<DaemonId> stray_ids;
  const auto record_copies = [this](std::vector<DaemonId> ids) {
    const std::lock_guard lock(mutex_);
    peered_ids_ = std::move(ids);
  };
  if (!retry_step("peering", kRetryDelay, [&] { stray_ids = Peering(pg_, last_epoch_, record_copies).activate_pg(); }))
    return;
  if (!retry_step("lease", kRetryDelay, [this] { renew_lease(); })) return;
  const std::jthread lease_thread([this] {
    while (sleep_unless_stopped(kLeaseDuration / 4)) retry_step("lease", kRetryDelay, [this] { renew_lease(); });
  });
  const std::jthread checkpoint_thread([this] {
    while (sleep_unless_stopped(kCheckpointInterval))
      retry_step("checkpoint", kRetryDelay, [this] { advance_started_epoch(); });
  });
  set_state(State::kActive);
  if (list_ids(pg_.mapping.acting) != list_ids(pg_.mapping.up)) {
    retry_step("backfill", kRetryDelay, [this] { backfill_copies(); });
  } else if (list_ids(pg_.mapping.acting).size() == pg_.pool.size) {
    set_state(State::kClean);
    for (const DaemonId id : stray_ids) retry_step("removal", 5 * kRetryDelay, [&] { remove_stray_copy(id); });
  }
}

Json PrimaryPg::handle_request(const Json& request, const clustermap::ClientCredentials& credentials) {
  if (std::unique_lock lock(mutex_);
      !condition_.wait_for(lock, kCallTimeout / 2, [this] { return state_ != State::kPeering; })) {
    throw std::runtime_error("the PG is peering");
  }
  const std::unique_lock request_lock(request_mutex_, kCallTimeout / 2);
  if (!request_lock || get_state() == State::kStopped) throw std::runtime_error("the PG is not active");

  // The map is read after the lock and the lease, so it has the epochs of every earlier request and of the peers. No
  // request of a fenced client is therefore ordered after one of its replacement.
  check_lease();
  const bool is_write = request.at("type") == "put";
  const std::string name = request.at("name");
  const Authorization authorization = authorize_by_newest_map(
      {credentials.name, credentials.instance_id, credentials.public_key, credentials.address, name, is_write});
  if (!authorization.is_allowed) {
    if (authorization.epoch < request.at("epoch").get<Epoch>())
      throw std::runtime_error("the daemon lacks the client's epoch, which may permit the request");
    return {{"denied", true}};
  }
  const ClusterMap map = pg_.client.get_map();

  const Json stored = pg_.read_changes(*pg_.mapping.primary, {&name, 1}).at(name);
  Object object = stored.is_null() ? Object() : stored.get<Object>();
  if (!is_write) {
    check_lease();  // The process may have been paused before the read.
    return stored.is_null() ? Json::object() : Json{{"value", object.value}};
  }
  const uint64_t request_number = request.at("request_number");
  // Instance ids are unique only within one client, and a later process of an instance counts from 1 again.
  std::string session = credentials.name + '/' + credentials.instance_id;
  if (request.contains("session_id")) session += '/' + std::to_string(request["session_id"].get<uint64_t>());
  uint64_t& last_request_number = object.request_numbers[session];
  const bool is_applied = std::exchange(last_request_number, request_number) >= request_number;
  if (is_applied) return Json::object();
  const auto is_full = [&map](DaemonId id) { return map.find_daemon_details(id).value().is_full; };
  if (map.is_pool_full(pg_.id.pool_id) || std::ranges::any_of(list_ids(pg_.mapping.acting), is_full))
    return {{"full", true}};
  write_object(name, {pg_.take_ballot(), request.at("value"), object.request_numbers});
  return Json::object();
}

// Without quorum, an epoch that has reached only a peer may never arrive. That peer then decides.
Authorization PrimaryPg::authorize_by_newest_map(const AccessRequest& request) {
  std::unique_lock lock(mutex_);
  const auto [peer_epoch, peer_id] = newest_peer_;
  lock.unlock();
  Authorization authorization = authorize_request(pg_.client, pg_.id.pool_id, request);
  if (authorization.epoch >= peer_epoch) return authorization;
  authorization = pg_.call_copy(peer_id, {{"type", "authorize"}, {"request", request}});
  record_peer_epoch(peer_id, authorization.epoch);
  return authorization;
}

void PrimaryPg::record_peer_epoch(DaemonId id, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  newest_peer_ = std::max(newest_peer_, {epoch, id});
}

// After a failure the copies may differ, so no other request runs until they agree or the interval ends.
void PrimaryPg::write_object(const std::string& name, const Object& object) {
  const auto make_request = [&](DaemonId) { return Json{{"type", "write"}, {"objects", {{name, object}}}}; };
  if (!retry_step("write", kRetryDelay, [&] { pg_.call_acting_copies(make_request); })) {
    throw std::runtime_error("the interval ended during the write");
  }
  const std::lock_guard lock(mutex_);
  for (auto& [target_id, names] : backfill_queues_) names.insert(name);
  if (!backfill_queues_.empty()) condition_.notify_all();
}

void PrimaryPg::renew_lease() {
  const std::lock_guard lock(lease_mutex_);
  if (!uses_leases_) return;
  const Duration start_time = get_boot_time();
  request_lease(kLeaseDuration);
  // The margin covers the drift and the resolution of the clocks.
  lease_expiry_time_ = start_time + kLeaseDuration * 99 / 100;
}

void PrimaryPg::release_lease() {
  uses_leases_ = false;
  const std::lock_guard lock(lease_mutex_);
  try {
    if (lease_expiry_time_.load() > get_boot_time()) request_lease({});
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the successor then waits for the expiry.
  }
}

// A fence that any acting daemon holds thus applies to every request, or stops the primary, within one lease.
void PrimaryPg::request_lease(Duration duration) {
  const std::vector<Json> epochs = pg_.call_acting_copies([&](DaemonId) {
    return Json{{"type", "lease"}, {"duration_ms", duration.count()}, {"instance_id", pg_.client.get_instance_id()}};
  });
  const auto newest_epoch = std::ranges::max_element(epochs);
  record_peer_epoch(list_ids(pg_.mapping.acting).at(newest_epoch - epochs.begin()), *newest_epoch);
}

void PrimaryPg::check_lease() {
  if (!uses_leases_) return request_lease({});
  if (get_boot_time() >= lease_expiry_time_.load()) throw std::runtime_error("the lease has expired");
}

// The next primary fetches the intervals from started_epoch on, so it must stay among the retained epochs.
void PrimaryPg::advance_started_epoch() {
  const Epoch epoch = last_epoch_;
  if (epoch == started_epoch_) return;
  const std::lock_guard request_lock(request_mutex_);
  pg_.call_acting_copies([epoch](DaemonId) { return Json{{"type", "write"}, {"started_epoch", epoch}}; });
  started_epoch_ = epoch;
}

// Clients are served meanwhile. Their writes follow through the queues until the map has dropped the acting set.
void PrimaryPg::backfill_copies() {
  const auto check_flags = [this] {
    for (const std::string flag : {"nobackfill", "norecover"}) {
      if (pg_.has_flag(flag)) throw std::runtime_error("the flag " + flag + " is set");
    }
  };
  check_flags();
  std::vector<DaemonId> target_ids = list_ids(pg_.mapping.up);
  for (const DaemonId id : list_ids(pg_.mapping.acting)) std::erase(target_ids, id);
  for (const DaemonId id : target_ids) {
    const CopyInfo target = pg_.call_copy(id, {{"type", "query"}});
    const std::lock_guard request_lock(request_mutex_);
    const CopyInfo source = pg_.call_copy(*pg_.mapping.primary, {{"type", "query"}});
    const std::vector<std::string> names = list_differences(source.manifest, target.manifest);
    const std::lock_guard lock(mutex_);
    backfill_queues_[id] = {names.begin(), names.end()};
  }
  for (const DaemonId id : target_ids) {
    while (!push_objects(id)) check_flags();
  }
  pg_.client.clear_acting_set(pg_.map, pg_.id.pool_id, pg_.id.pg);
  const auto has_work = [this] {
    return state_ == State::kStopped ||
           std::ranges::any_of(backfill_queues_, [](const auto& entry) { return !entry.second.empty(); });
  };
  while (get_state() != State::kStopped) {
    for (const DaemonId id : target_ids) push_objects(id);
    std::unique_lock lock(mutex_);
    condition_.wait(lock, has_work);
  }
}

bool PrimaryPg::push_objects(DaemonId target_id) {
  std::unique_lock lock(mutex_);
  std::set<std::string>& queue = backfill_queues_.at(target_id);
  std::vector<std::string> names;
  while (!queue.empty() && names.size() < kBackfillBatchSize) names.push_back(queue.extract(queue.begin()).value());
  const bool is_last_batch = queue.empty();
  lock.unlock();
  for (std::span<const std::string> remaining_names = names; !remaining_names.empty();) {
    Json objects = pg_.read_changes(*pg_.mapping.primary, remaining_names);
    remaining_names = remaining_names.subspan(objects.size());
    pg_.call_copy(target_id, {{"type", "backfill"}, {"objects", std::move(objects)}});
  }
  return is_last_batch;
}

void PrimaryPg::remove_stray_copy(DaemonId id) {
  const CopyInfo copy = pg_.call_copy(id, {{"type", "query"}});
  Json deletions = Json::object();
  for (const auto& [name, version] : copy.manifest) deletions[name] = nullptr;
  pg_.call_copy(id, {{"type", "backfill"}, {"objects", deletions}});
}

clustermap::PgStatus PrimaryPg::get_status() {
  const std::lock_guard lock(mutex_);
  if (state_ != State::kActive && state_ != State::kClean) {
    return {.pool_id = pg_.id.pool_id, .pg = pg_.id.pg, .complete_daemon_ids = peered_ids_};
  }
  // Without a lease the PG serves nothing, and any other copy may be gone although the map shows its daemon as up.
  if (uses_leases_ && get_boot_time() >= lease_expiry_time_.load()) {
    return {.pool_id = pg_.id.pool_id,
            .pg = pg_.id.pg,
            .complete_daemon_ids = {*pg_.mapping.primary},
            .last_clean_epoch = started_epoch_};
  }
  return {.pool_id = pg_.id.pool_id,
          .pg = pg_.id.pg,
          .state = state_ == State::kClean ? clustermap::PgState::kClean : clustermap::PgState::kDegraded,
          .complete_daemon_ids = list_ids(pg_.mapping.acting),
          .last_clean_epoch = started_epoch_};
}

std::vector<DaemonId> PrimaryPg::list_blockers() {
  const std::lock_guard lock(mutex_);
  return blocker_ids_;
}

void PrimaryPg::set_blockers(std::vector<DaemonId> ids) {
  const std::lock_guard lock(mutex_);
  blocker_ids_ = std::move(ids);
}

PrimaryPg::State PrimaryPg::get_state() {
  const std::lock_guard lock(mutex_);
  return state_;
}

void PrimaryPg::set_state(State state) {
  const std::lock_guard lock(mutex_);
  if (state_ != State::kStopped) state_ = state;
  condition_.notify_all();
}

bool PrimaryPg::sleep_unless_stopped(Duration duration) {
  std::unique_lock lock(mutex_);
  return !condition_.wait_for(lock, duration, [this] { return state_ == State::kStopped; });
}

bool PrimaryPg::retry_step(const char* name, Duration delay, const std::function<void()>& step) {
  for (std::string last_reason; sleep_unless_stopped(last_reason.empty() ? Duration() : delay);) {
    try {
      step();
      set_blockers({});
      return true;
    } catch (const std::exception& error) {
      const auto* missing = dynamic_cast<const MissingDaemonsError*>(&error);
      set_blockers(missing == nullptr ? std::vector<DaemonId>() : missing->daemon_ids);
      if (std::exchange(last_reason, error.what()) == error.what()) continue;
      std::osyncstream(std::cerr) << "epoch " << pg_.map.get_epoch() << ": " << name << " of PG " << pg_.id.pool_id
                                  << '.' << pg_.id.pg << " waits: " << last_reason << '\n';
    }
  }
  return false;
}

}  // namespace object_store
