#ifdef CLUSTERMAP_INJECT

#include "module/inject.h"

#include <array>
#include <cstdlib>
#include <stdexcept>

#include "module/indexes.h"
#include "module/invariants.h"
#include "module/schema.h"

// Volatile operands keep the optimizer from removing a bug; noinline puts its name in the fault report.
namespace clustermap::module {
namespace {

constexpr PoolId kAbsentPoolId = 0;

[[gnu::noinline]] void throw_exception(Transaction&) { throw std::runtime_error("injected exception"); }

[[gnu::noinline]] void call_abort(Transaction&) { std::abort(); }

[[gnu::noinline]] void dereference_null(Transaction&) {
  uint32_t* volatile pointer = nullptr;
  *pointer = *pointer + 1;
}

[[gnu::noinline]] void write_out_of_bounds(Transaction&) {
  std::array<uint8_t, 16> buffer{};
  volatile uint8_t* volatile data = buffer.data();
  data[size_t{1} << 30] = 1;
}

[[gnu::noinline]] void divide_by_zero(Transaction&) {
  volatile uint32_t divisor = 0;
  divisor = 4096 / divisor;
}

[[gnu::noinline]] void run_infinite_loop(Transaction&) {
  const volatile bool is_running = true;
  while (is_running) {
  }
}

[[gnu::noinline]] void repeat_host_call(Transaction&) {
  while (true) HostRecords::seek_key(map::kOverridePrefix);
}

[[gnu::noinline]] void allocate_without_bound(Transaction&) {
  char* volatile block = nullptr;
  do {
    block = new char[4 << 20];
  } while (block != nullptr);
}

[[gnu::noinline]] void recurse_without_bound(Transaction& transaction) {
  volatile bool is_recursing = true;
  if (is_recursing) recurse_without_bound(transaction);
  is_recursing = false;
}

[[gnu::noinline]] void write_dangling_override(Transaction& transaction) {
  fb::OverrideT entry;
  entry.pool_id = kAbsentPoolId;
  std::ignore = transaction.put_record(map::make_override_key(entry.pool_id, entry.pg), entry);
}

[[gnu::noinline]] void write_oversized_record(Transaction&) {
  const std::string key = map::make_client_key("injected");
  const auto value = std::make_unique_for_overwrite<char[]>(abi::kMaxValueBytes + 1);
  host_put_record(key.data(), key.size(), value.get(), abi::kMaxValueBytes + 1);
}

[[gnu::noinline]] void crash_worker(Transaction&) { host_crash_worker(); }

[[gnu::noinline]] void write_divergent_record(Transaction& transaction) {
  fb::BlocklistEntryT entry;
  entry.client = "injected";
  entry.instance_id = std::to_string(host_get_process_random());
  std::ignore = transaction.put_record(map::make_instance_blocklist_key(entry.client, entry.instance_id), entry);
}

// A bug that only one of the two test releases has.
template <bool is_in_next_release>
void throw_in_one_release(Transaction& transaction) {
#ifdef CLUSTERMAP_NEXT
  if (is_in_next_release) throw_exception(transaction);
#else
  if (!is_in_next_release) throw_exception(transaction);
#endif
}

struct Bug {
  std::string_view kind;
  void (*execute_bug)(Transaction&);
};

constexpr Bug kBugs[] = {
    {"throw", throw_exception},
    {"abort", call_abort},
    {"null_dereference", dereference_null},
    {"out_of_bounds_write", write_out_of_bounds},
    {"divide_by_zero", divide_by_zero},
    {"infinite_loop", run_infinite_loop},
    {"host_call_loop", repeat_host_call},
    {"unbounded_allocation", allocate_without_bound},
    {"deep_recursion", recurse_without_bound},
    {"invalid_map", write_dangling_override},
    {"oversized_output", write_oversized_record},
    {"worker_crash", crash_worker},
    {"divergent_result", write_divergent_record},
    {"fixed_in_next", throw_in_one_release<false>},
    {"new_in_next", throw_in_one_release<true>},
};

constexpr auto kKindNames = [] {
  std::array<std::string_view, std::size(kBugs)> names;
  for (size_t index = 0; index < names.size(); ++index) names[index] = kBugs[index].kind;
  return names;
}();
constexpr std::array<std::string_view, 3> kStageNames = {"validate", "dry_run", "apply"};

constexpr ValueType kKindChoice = map::make_choice_type({}, kKindNames);
constexpr ValueType kStageChoice = map::make_choice_type({}, kStageNames);

constexpr Field kInjectionFields[] = {
    {"kind", kKindChoice}, {"stage", kStageChoice}, {"if_pool_exists", kName, {}, kOptional}};

bool is_triggered(const Transaction& transaction, const JsonValue& injection, InjectionPoint point) {
  const std::string_view stage = injection.get_text("stage");
  if ((stage == "validate") != (point == InjectionPoint::kValidation)) return false;
  if (stage == "apply" && transaction.get_header().operation != abi::Operation::kApply) return false;
  const std::string_view pool_name = injection.get_text("if_pool_exists");
  return pool_name.empty() || find_pool(transaction, pool_name) != nullptr;
}

}  // namespace

const ValueType kInjection{.kind = ValueType::Kind::kObject, .fields = kInjectionFields};

Status inject_bug(Transaction& transaction, const JsonValue& command, InjectionPoint point) {
  const JsonValue* injection = command.find_member("inject");
  if (injection == nullptr || !is_triggered(transaction, *injection, point)) return {};
  const size_t first_change_index = transaction.get_changes().size();
  kBugs[injection->get_number("kind")].execute_bug(transaction);
  return point == InjectionPoint::kHandlerSuccess ? Status() : check_changes(transaction, first_change_index);
}

}  // namespace clustermap::module

#endif  // CLUSTERMAP_INJECT
