// Input: one command per line. No sequence may violate an invariant, and a preview must predict the outcome.
#include <sstream>

#include "fuzz/fuzz_support.h"
#include "module_support/command_generator.h"

namespace clustermap::fuzz {

using namespace module_support;

std::string generate_valid_input(uint32_t seed) { return generate_command(seed).body() + "\n"; }

void test_input(std::string_view input) {
  static const TestMap initial_map = make_small_map();
  TestMap map = initial_map;
  bool is_changed = false;
  std::istringstream lines{std::string(input)};
  for (std::string body; std::getline(lines, body);) {
    for (const std::string_view principal : {kLocalPrincipal, kControllerPrincipal}) {
      const pb::Command command = make_command(body, principal);
      const auto preview = map.run_operation(abi::Operation::kPreview, command);
      const auto result = map.run_operation(abi::Operation::kApply, command);
      require_condition(result.verdict() != pb::InvocationResult::FAULT);
      require_condition(result.error().message() == preview.error().message());
      require_condition(preview.has_error() || json::accept(preview.response()));
      is_changed |= !result.has_error();
      if (result.verdict() != pb::InvocationResult::FORBIDDEN) break;
    }
  }
  require_condition(!is_changed || !map.check_map().has_error());
}

}  // namespace clustermap::fuzz
