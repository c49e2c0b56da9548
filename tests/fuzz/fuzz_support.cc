#include "fuzz/fuzz_support.h"

#include <fmt/core.h>

#include <vector>

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

// libFuzzer would otherwise start with a length limit that no valid input fits.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  static std::string option = "-len_control=0";
  static std::vector<char*> extended_arguments(*arguments, *arguments + *argument_count + 1);
  extended_arguments.insert(extended_arguments.begin() + 1, option.data());
  *arguments = extended_arguments.data();
  ++*argument_count;
  return 0;
}

extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size, unsigned seed) {
  if (seed % 16 != 0) return LLVMFuzzerMutate(data, size, max_size);
  return clustermap::fuzz::generate_valid_input(seed / 16).copy(reinterpret_cast<char*>(data), max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  clustermap::fuzz::test_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

void clustermap::fuzz::require_condition(bool condition, std::source_location location) {
  if (condition) return;
  fmt::print(stderr, "{}:{}: the condition does not hold\n", location.file_name(), location.line());
  std::abort();
}
