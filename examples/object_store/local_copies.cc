#include "local_copies.h"

namespace object_store {
namespace {

std::string make_key(PgId id) { return std::to_string(id.pool_id) + '.' + std::to_string(id.pg); }

const Json& get_member(const Json& parent, const std::string& key) {
  static const Json kEmptyObject = Json::object();
  return parent.contains(key) ? parent[key] : kEmptyObject;
}

}  // namespace

LocalCopies::LocalCopies(clustermap::Client& client, DaemonId own_id, const std::filesystem::path& directory)
    : client_(client), own_id_(own_id), journal_(directory) {
  const Json& document = journal_.get_document();
  if (const DaemonId stored_id = document.value("daemon_id", own_id); stored_id != own_id) {
    throw std::runtime_error(directory.string() + " belongs to daemon " + std::to_string(stored_id) +
                             ", not to daemon " + std::to_string(own_id));
  }
  if (document.contains("created_epoch")) forgotten_lease_.expiry_time = get_boot_time() + kLeaseDuration;
}

// If the daemon's latest boot is unknown to this disk, it used another one, or a later state of this one.
void LocalCopies::record_boot(const ClusterMap& map) {
  const std::lock_guard lock(mutex_);
  const Json& document = journal_.get_document();
  Json patch = {{"daemon_id", own_id_}, {"instance_ids", {{client_.get_instance_id(), true}}}};
  const clustermap::DaemonDetails daemon = map.find_daemon_details(own_id_).value();
  // A restore has lost every boot with this disk, so the map's latest boot shows no use of another since.
  const bool is_newer_than_map =
      daemon.up_from_epoch != 0 && document.value("created_epoch", Epoch{0}) > daemon.up_from_epoch;
  if (document.contains("instance_ids") && !document["instance_ids"].contains(daemon.instance_id) &&
      !is_newer_than_map) {
    Epoch last_used_epoch = 0;
    for (const Json& copy : get_member(document, "copies")) {
      last_used_epoch =
          std::max({last_used_epoch, copy.value("ballot", Ballot{}).first, copy.value("started_epoch", Epoch{0})});
    }
    patch["absent_after_epoch"] = last_used_epoch;
  }
  journal_.apply_patch(patch);
}

void LocalCopies::record_completed_boot() {
  const std::lock_guard lock(mutex_);
  record_first_use();
}

void LocalCopies::record_map_update(const clustermap::EpochUpdate& update) {
  const std::lock_guard lock(map_history_mutex_);
  map_history_.record_update(update);
}

// An empty or returning disk must not pass for the one that this daemon had in an earlier boot.
void LocalCopies::record_first_use() {
  const Json& document = journal_.get_document();
  if (first_boot_epoch_ != 0) return;
  const clustermap::DaemonDetails daemon = client_.get_map().find_daemon_details(own_id_).value();
  if (daemon.instance_id != client_.get_instance_id()) throw std::runtime_error("the daemon has not booted");
  Json absences = document.value("absences", Json::array());
  if (document.contains("absent_after_epoch"))
    absences.push_back({document["absent_after_epoch"], daemon.up_from_epoch});
  journal_.apply_patch({{"created_epoch", document.value("created_epoch", daemon.up_from_epoch)},
                        {"absences", absences},
                        {"absent_after_epoch", nullptr}});
  first_boot_epoch_ = daemon.up_from_epoch;
}

Json LocalCopies::handle_request(const Json& request) {
  const PgId id{request.at("pool_id"), request.at("pg")};
  const auto ballot = request.at("ballot").get<Ballot>();
  const std::string type = request.at("type");
  const ClusterMap map = client_.wait_for_epoch(ballot.first, kEpochTimeout);

  const std::lock_guard lock(mutex_);
  record_first_use();
  if (request.at("pg_count") > get_pg_count(id.pool_id)) split_copies(map, id.pool_id);
  if (request.at("pg_count") != get_pg_count(id.pool_id)) throw std::runtime_error("the pool has split");
  const Ballot highest_ballot = get_copy(id).value("ballot", Ballot{});
  if (ballot.first < highest_ballot.first) throw std::runtime_error("a later primary has peered");
  if (map.locate_pg(id.pool_id, id.pg).primary != request.at("sender_id").get<DaemonId>()) {
    throw std::runtime_error("the sender is no longer the primary");
  }
  if (type == "lease") {
    leases_[id] = {request.at("sender_id"), request.at("instance_id"),
                   get_boot_time() + Duration(request.at("duration_ms"))};
    return client_.get_map().get_epoch();
  }
  if (type == "authorize") return authorize_request(client_, id.pool_id, request.at("request"));
  if (type == "read") return read_objects(id, request.at("names"));

  // A call that timed out may arrive after the next one.
  if (ballot < highest_ballot) throw std::runtime_error("the message was overtaken");
  Json change = {{"ballot", ballot}, {"objects", request.value("objects", Json::object())}};
  if (request.contains("started_epoch")) change["started_epoch"] = request["started_epoch"];
  if (type == "backfill") change["started_epoch"] = 0;
  journal_.apply_patch({{"copies", {{make_key(id), change}}}});
  return type == "query" ? Json(describe_copy(id)) : Json();
}

Json LocalCopies::read_objects(PgId id, const Json& names) const {
  const Json& stored_objects = get_member(get_copy(id), "objects");
  Json objects = Json::object();
  size_t byte_count = 0;
  for (const std::string name : names) {
    Json object = stored_objects.value(name, Json());
    if (!object.is_null()) byte_count += object.get<Object>().value.size();
    if (byte_count > kMaxBatchBytes && !objects.empty()) break;
    objects[name] = std::move(object);
  }
  return objects;
}

uint64_t LocalCopies::count_bytes(PgId id) {
  const std::lock_guard lock(mutex_);
  uint64_t byte_count = 0;
  for (const Json& object : get_member(get_copy(id), "objects")) byte_count += object.get<Object>().value.size();
  return byte_count;
}

const Json& LocalCopies::get_copy(PgId id) const {
  return get_member(get_member(journal_.get_document(), "copies"), make_key(id));
}

LocalCopies::Lease LocalCopies::get_lease(PgId id) const {
  return leases_.contains(id) ? leases_.at(id) : forgotten_lease_;
}

uint32_t LocalCopies::get_pg_count(clustermap::PoolId pool_id) const {
  return get_member(journal_.get_document(), "pg_counts").value(std::to_string(pool_id), 0U);
}

// A child inherits the state of its ancestor's copy, and takes its own objects from it. No data leaves the daemon.
void LocalCopies::split_copies(const ClusterMap& map, clustermap::PoolId pool_id) {
  const uint32_t previous_pg_count = get_pg_count(pool_id);
  const uint32_t pg_count = map.find_pool(pool_id).value().pg_count;
  Json copies = Json::object();
  for (PgId child{pool_id, previous_pg_count}; child.pg < pg_count; ++child.pg) {
    const PgId ancestor{pool_id, clustermap::compute_ancestor_pg(child.pg, previous_pg_count)};
    const Json& copy = get_copy(ancestor);
    if (copy.empty()) continue;
    leases_[child] = get_lease(ancestor);
    copies[make_key(child)] = {{"ballot", copy.at("ballot")}, {"started_epoch", copy.value("started_epoch", Epoch{0})}};
    for (const auto& [name, object] : get_member(copy, "objects").items()) {
      if (map.locate_object(pool_id, name).pg != child.pg) continue;
      copies[make_key(child)]["objects"][name] = object;
      copies[make_key(ancestor)]["objects"][name] = nullptr;
    }
  }
  journal_.apply_patch({{"pg_counts", {{std::to_string(pool_id), pg_count}}}, {"copies", copies}});
}

CopyInfo LocalCopies::describe_copy(PgId id) const {
  const Lease lease = get_lease(id);
  CopyInfo info{.started_epoch = get_copy(id).value("started_epoch", Epoch{0}),
                .created_epoch = journal_.get_document().at("created_epoch"),
                .absences = journal_.get_document().value("absences", Json::array()),
                .instance_id = client_.get_instance_id(),
                .first_boot_epoch = first_boot_epoch_,
                .lease_holder_id = lease.holder_id,
                .lease_holder_instance_id = lease.holder_instance_id,
                .lease_remaining_ms = (lease.expiry_time - get_boot_time()).count()};
  for (const auto& [name, object] : get_member(get_copy(id), "objects").items()) {
    info.manifest[name] = object.get<Object>().version;
  }
  const std::lock_guard lock(map_history_mutex_);
  info.map_history = map_history_;
  return info;
}

}  // namespace object_store
