// Input: a request target. The answer must be JSON or a client error.
#include "fuzz/fuzz_support.h"
#include "module_support/command_generator.h"

namespace clustermap::fuzz {

using namespace module_support;

std::string generate_valid_input(uint32_t seed) {
  static const std::vector<std::string> targets = make_sample_queries();
  return targets[seed % targets.size()];
}

void test_input(std::string_view input) {
  static TestMap map = make_small_map();
  const auto result = map.run_operation(abi::Operation::kQuery, make_command(input, "reader"));
  require_condition(result.verdict() == pb::InvocationResult::MALFORMED ||
                    result.verdict() == pb::InvocationResult::NOT_FOUND || json::accept(result.response()));
}

}  // namespace clustermap::fuzz
