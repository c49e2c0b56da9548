// Only the test builds link this file. A record whose key or value contains "inject.SITE.KIND" triggers a bug.
// With "unchecked.SITE.KIND", the workers' check of the writes misses that bug, so the record is committed.
// SITE is the name of a QuarantineScope, or one of these: "index", for a record that is indexed; "admission", for the
// name of a client whose key is compared; "replacement", for the host of a daemon whose record is replaced or deleted
// in the indexes; "placement", for the name of a pool followed by the host of the first daemon of a PG;
// "topology", for the name of a pool while the topology index is written, which is outside of any record.
// In the check of the writes, the bug of a role occurs only inside that role's functions, which are wrapped below.
#include <cstdlib>
#include <stdexcept>

#include "base/decode_hook.h"
#include "client/index/topology_index.h"
#include "controller/blocklist_expiry.h"
#include "controller/liveness_tracker.h"
#include "feed/admission.h"
#include "feed/relay_directory.h"
#include "map/placement.h"
#include "map/record_json.h"
#include "protocol/quarantine.h"

namespace clustermap {
namespace {

// NOLINTNEXTLINE(misc-no-recursion): this is the injected bug.
[[gnu::noinline]] size_t recurse_without_limit(const volatile char* caller_buffer) {
  volatile char buffer[256] = {caller_buffer[0]};
  return buffer[0] == 0 ? recurse_without_limit(buffer) + buffer[1] : 0;
}

bool is_worker = false;
bool runs_write_check = false;
thread_local const char* current_role = nullptr;

// Names the role whose function is running.
class RoleScope {
 public:
  explicit RoleScope(const char* role) : previous_role_(std::exchange(current_role, role)) {}
  RoleScope(const RoleScope&) = delete;
  ~RoleScope() { current_role = previous_role_; }

 private:
  const char* previous_role_;
};

void run_requested_bug(std::string_view site, std::string_view key, std::string_view value) {
  const auto contains_text = [&](std::string_view text) {
    return key.find(text) != std::string_view::npos || value.find(text) != std::string_view::npos;
  };
  if (!contains_text("inject.") && !contains_text("unchecked.")) return;
  const auto is_requested = [&](const char* kind) {
    const std::string bug = std::string(site) + "." + kind;
    return contains_text("inject." + bug) || (!is_worker && contains_text("unchecked." + bug));
  };
  volatile char zero = 0;
  char* volatile null_pointer = nullptr;
  if (is_requested("throw")) throw std::out_of_range("injected exception");
  if (is_requested("bad_alloc")) throw std::bad_alloc();
  if (is_requested("abort")) std::abort();
  // NOLINTNEXTLINE(clang-analyzer-core.NullDereference): this is the injected bug.
  if (is_requested("null_dereference")) *null_pointer = 1;
  static constexpr char kReadOnlyByte = 0;
  char* volatile stray_pointer = const_cast<char*>(&kReadOnlyByte);
  if (is_requested("stray_write")) *stray_pointer = 1;
  if (is_requested("deep_recursion")) zero = static_cast<char>(recurse_without_limit(&zero));
  if (!is_requested("infinite_loop")) return;
  while (zero == 0) {
  }
}

// glibc passes a constructor the arguments of main().
[[gnu::constructor]] void install_hook(int argument_count, char** arguments) {
  const std::string_view command = argument_count > 1 ? arguments[1] : "";
  is_worker = command == "worker";
  // These commands run the check of the writes, and so the code of every role.
  runs_write_check = is_worker || command == "fault" || command == "backup";
  inject_native_bug = [](std::string_view site, std::string_view key, std::string_view value) {
    run_requested_bug(site, key, value);
    if (runs_write_check && current_role != nullptr) run_requested_bug(current_role, key, value);
  };
  // A restore runs it in a child, which sets its own hook.
  if (!runs_write_check || command == "backup") return;
  decode_hook = [](const char* kind, std::string_view value) {
    if (std::string_view(kind) != "indexed") inject_native_bug(get_name(QuarantineScope::kSubscriber), {}, value);
    return true;
  };
}

}  // namespace

bool call_is_client_key(const RecordReader& records, std::string_view name, std::string_view instance_id,
                        std::string_view public_key) asm("__real_" IS_CLIENT_KEY_SYMBOL);
bool wrap_is_client_key(const RecordReader& records, std::string_view name, std::string_view instance_id,
                        std::string_view public_key) asm("__wrap_" IS_CLIENT_KEY_SYMBOL);

bool wrap_is_client_key(const RecordReader& records, std::string_view name, std::string_view instance_id,
                        std::string_view public_key) {
  const bool is_listed = call_is_client_key(records, name, instance_id, public_key);
  if (is_listed) run_requested_bug("admission", name, "");
  return is_listed;
}

decltype(map::locate_pg) call_locate_pg asm("__real_" LOCATE_PG_SYMBOL);
decltype(map::locate_pg) wrap_locate_pg asm("__wrap_" LOCATE_PG_SYMBOL);

Result<map::Placement> wrap_locate_pg(const RecordReader& records, map::TopologyViews topology, const fb::Pool& pool,
                                      uint32_t pg) {
  Result<map::Placement> placement = call_locate_pg(records, topology, pool, pg);
  const std::string_view name = map::to_view(pool.name());
  if (!name.ends_with(".placement.") || !placement || placement->daemons.empty()) return placement;
  if (const auto* daemon =
          map::find_decoded<fb::Daemon>(records, map::make_daemon_key(map::encode_daemon_id(placement->daemons[0])))) {
    run_requested_bug("placement", map::join_parts({name, map::to_view(daemon->host())}), "");
  }
  return placement;
}

using UpdateDaemon = void(client::TopologyIndexEditor*, const fb::Daemon*, const fb::Daemon*);
UpdateDaemon call_update_daemon asm("__real_" UPDATE_DAEMON_SYMBOL);
UpdateDaemon wrap_update_daemon asm("__wrap_" UPDATE_DAEMON_SYMBOL);

void wrap_update_daemon(client::TopologyIndexEditor* editor, const fb::Daemon* previous, const fb::Daemon* current) {
  if (previous != nullptr) run_requested_bug("replacement", map::to_view(previous->host()), "");
  call_update_daemon(editor, previous, current);
}

using WriteIndex = void(client::TopologyIndexEditor*, RecordSet&);
WriteIndex call_write_index asm("__real_" WRITE_INDEX_SYMBOL);
WriteIndex wrap_write_index asm("__wrap_" WRITE_INDEX_SYMBOL);

void wrap_write_index(client::TopologyIndexEditor* editor, RecordSet& output) {
  output.scan_records(map::kPoolPrefix, {}, [](std::string_view, std::string_view value) {
    run_requested_bug("topology", {}, value);
    return true;
  });
  call_write_index(editor, output);
}

decltype(map::write_change) call_write_change asm("__real_" WRITE_CHANGE_SYMBOL);
decltype(map::write_change) wrap_write_change asm("__wrap_" WRITE_CHANGE_SYMBOL);

void wrap_write_change(map::JsonWriter& writer, const RecordReader& records, std::string_view key,
                       std::optional<std::string_view> value) {
  const RoleScope scope("gateway");
  call_write_change(writer, records, key, value);
}

using ListExpiries = controller::CommandBodies(controller::BlocklistExpiry*, const RecordReader&, int64_t,
                                               controller::BlocklistExpiry::TimePoint);
ListExpiries call_list_expiries asm("__real_" LIST_EXPIRIES_SYMBOL);
ListExpiries wrap_list_expiries asm("__wrap_" LIST_EXPIRIES_SYMBOL);

controller::CommandBodies wrap_list_expiries(controller::BlocklistExpiry* expiry, const RecordReader& records,
                                             int64_t unix_time_ms, controller::BlocklistExpiry::TimePoint now) {
  const RoleScope scope("controller");
  return call_list_expiries(expiry, records, unix_time_ms, now);
}

using ScanDaemons = void(controller::LivenessTracker*, controller::ServiceTime);
ScanDaemons call_scan_daemons asm("__real_" SCAN_DAEMONS_SYMBOL);
ScanDaemons wrap_scan_daemons asm("__wrap_" SCAN_DAEMONS_SYMBOL);

void wrap_scan_daemons(controller::LivenessTracker* tracker, controller::ServiceTime now) {
  const RoleScope scope("controller");
  call_scan_daemons(tracker, now);
}

decltype(feed::authorize_identity) call_authorize_identity asm("__real_" AUTHORIZE_IDENTITY_SYMBOL);
decltype(feed::authorize_identity) wrap_authorize_identity asm("__wrap_" AUTHORIZE_IDENTITY_SYMBOL);

Status wrap_authorize_identity(const RecordReader& records, const feed::Identity& identity, SectionMask sections) {
  const RoleScope scope("relay");
  return call_authorize_identity(records, identity, sections);
}

using UpdateFromMap = void(feed::RelayDirectory*, const EpochState&);
UpdateFromMap call_update_from_map asm("__real_" UPDATE_FROM_MAP_SYMBOL);
UpdateFromMap wrap_update_from_map asm("__wrap_" UPDATE_FROM_MAP_SYMBOL);

void wrap_update_from_map(feed::RelayDirectory* directory, const EpochState& state) {
  const RoleScope scope("relay");
  call_update_from_map(directory, state);
}

}  // namespace clustermap
