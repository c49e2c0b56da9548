// Replaces the parts of the C and C++ runtimes that need an operating system or an unwinder. Each fatal error reports
// its text to the host and traps. Compiled only to WebAssembly.
#include <cstdlib>
#include <exception>
#include <new>
#include <string_view>
#include <typeinfo>

#include "module/abi.h"

namespace {

using clustermap::abi::Channel;
using clustermap::abi::FaultKind;

[[noreturn]] void raise_fault(FaultKind kind, std::initializer_list<std::string_view> detail) {
  for (const std::string_view part : detail) {
    host_write_output(static_cast<uint32_t>(Channel::kFaultDetail), part.data(), part.size());
  }
  host_raise_fault(static_cast<uint32_t>(kind));
  __builtin_trap();
}

// The Itanium C++ ABI's type_info of a class with one public, non-virtual base.
struct SingleBaseTypeInfo {
  const void* virtual_table;
  const char* name;
  const std::type_info* base;
};

bool is_standard_exception(const std::type_info* type) {
  const auto get_layout = [](const std::type_info* info) { return reinterpret_cast<const SingleBaseTypeInfo*>(info); };
  const void* single_base_table = get_layout(&typeid(std::bad_alloc))->virtual_table;
  while (get_layout(type)->virtual_table == single_base_table) type = get_layout(type)->base;
  return *type == typeid(std::exception);
}

}  // namespace

void std::__libcpp_verbose_abort(const char* format, ...) {
  // libc++ passes a constant message, or a format whose only conversion is one %s.
  const std::string_view text = format;
  const size_t offset = text.find("%s");
  if (offset == text.npos) raise_fault(FaultKind::kAbort, {text});
  __builtin_va_list arguments;
  __builtin_va_start(arguments, format);
  const char* argument = __builtin_va_arg(arguments, const char*);
  raise_fault(FaultKind::kAbort, {text.substr(0, offset), argument, text.substr(offset + 2)});
}

extern "C" {

void* __cxa_allocate_exception(size_t size) noexcept { return operator new(size); }

void __cxa_throw(void* exception, std::type_info* type, void* (*)(void*)) {
  const bool has_message = is_standard_exception(type);
  raise_fault(FaultKind::kException, {has_message ? static_cast<std::exception*>(exception)->what() : type->name()});
}

void abort() { raise_fault(FaultKind::kAbort, {"abort() was called"}); }

// libc++abi calls this for std::terminate and for a pure virtual call.
void abort_message(const char* format, ...) { raise_fault(FaultKind::kAbort, {format}); }

void __assert_fail(const char* expression, const char* file, int, const char* function) {
  raise_fault(FaultKind::kAbort, {file, ": ", function, ": assertion failed: ", expression});
}

// Formatting numbers links parts of stdio. Defining its system calls keeps them out of the imports.
int32_t __imported_wasi_snapshot_preview1_fd_close(int32_t) { abort(); }
int32_t __imported_wasi_snapshot_preview1_fd_seek(int32_t, int64_t, int32_t, int32_t) { abort(); }
int32_t __imported_wasi_snapshot_preview1_fd_write(int32_t, int32_t, int32_t, int32_t) { abort(); }

#define DEFINE_SANITIZER_HANDLER(check, kind, detail) \
  void __ubsan_handle_##check() { raise_fault(FaultKind::kind, {detail}); }

DEFINE_SANITIZER_HANDLER(type_mismatch_minimal_abort, kNullDereference, "null pointer dereference")
DEFINE_SANITIZER_HANDLER(out_of_bounds_minimal_abort, kOutOfBounds, "array index out of bounds")
DEFINE_SANITIZER_HANDLER(add_overflow_minimal_abort, kUndefinedBehavior, "signed addition overflowed")
DEFINE_SANITIZER_HANDLER(sub_overflow_minimal_abort, kUndefinedBehavior, "signed subtraction overflowed")
DEFINE_SANITIZER_HANDLER(mul_overflow_minimal_abort, kUndefinedBehavior, "signed multiplication overflowed")
DEFINE_SANITIZER_HANDLER(negate_overflow_minimal_abort, kUndefinedBehavior, "signed negation overflowed")
DEFINE_SANITIZER_HANDLER(divrem_overflow_minimal_abort, kUndefinedBehavior, "signed division overflowed")
DEFINE_SANITIZER_HANDLER(shift_out_of_bounds_minimal_abort, kUndefinedBehavior, "shift count out of range")
DEFINE_SANITIZER_HANDLER(missing_return_minimal, kUndefinedBehavior, "function ended without a return value")
DEFINE_SANITIZER_HANDLER(builtin_unreachable_minimal, kUndefinedBehavior, "unreachable code was executed")
}
