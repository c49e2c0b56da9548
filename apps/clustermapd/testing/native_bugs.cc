// Only the test builds link this file. A record whose key or value contains "inject.STEP.KIND" triggers a bug.
// With "unchecked.STEP.KIND", the workers' check of the writes misses that bug, so the record is committed.
// STEP may also be "admission", for the name of a client whose key is compared.
#include <cstdlib>
#include <stdexcept>

#include "protocol/quarantine.h"

namespace clustermap {
namespace {

// NOLINTNEXTLINE(misc-no-recursion): this is the injected bug.
[[gnu::noinline]] size_t recurse_without_limit(const volatile char* caller_buffer) {
  volatile char buffer[256] = {caller_buffer[0]};
  return buffer[0] == 0 ? recurse_without_limit(buffer) + buffer[1] : 0;
}

bool is_worker = false;

void run_requested_bug(std::string_view step_name, std::string_view key, std::string_view value) {
  const auto contains_text = [&](std::string_view text) {
    return key.find(text) != std::string_view::npos || value.find(text) != std::string_view::npos;
  };
  if (!contains_text("inject.") && !contains_text("unchecked.")) return;
  const auto is_requested = [&](const char* kind) {
    const std::string bug = std::string(step_name) + "." + kind;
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
  is_worker = argument_count > 1 && std::string_view(arguments[1]) == "worker";
  inject_native_bug = [](NativeStep step, std::string_view key, std::string_view value) {
    run_requested_bug(get_name(step), key, value);
  };
}

}  // namespace

bool call_is_client_key(const RecordReader& records, std::string_view name,
                        std::string_view public_key) asm("__real_" WRAPPED_SYMBOL);
bool wrap_is_client_key(const RecordReader& records, std::string_view name,
                        std::string_view public_key) asm("__wrap_" WRAPPED_SYMBOL);

bool wrap_is_client_key(const RecordReader& records, std::string_view name, std::string_view public_key) {
  const bool is_listed = call_is_client_key(records, name, public_key);
  if (is_listed) run_requested_bug("admission", name, "");
  return is_listed;
}

}  // namespace clustermap
