#pragma once

// CHECK_INVARIANT(condition) aborts with the condition's text and location if it is false and checks are enabled: in
// the sanitizer build, and in every unit test, simulation and fuzzer. Production programs skip it, because a condition
// on replicated input would fail on every member at every start. `condition` must have no side effect.
#define CHECK_INVARIANT(...)                                                       \
  do {                                                                             \
    if (::clustermap::are_invariant_checks_enabled && !(__VA_ARGS__)) [[unlikely]] \
      ::clustermap::abort_on_violated_invariant(#__VA_ARGS__, __FILE__, __LINE__); \
  } while (false)

namespace clustermap {

// Set only during static initialization.
extern bool are_invariant_checks_enabled;

[[noreturn]] void abort_on_violated_invariant(const char* condition, const char* file, int line);

}  // namespace clustermap
