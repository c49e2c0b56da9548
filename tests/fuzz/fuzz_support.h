#pragma once

#include <source_location>
#include <string>
#include <string_view>

namespace clustermap::fuzz {

// Each fuzzer defines these two. Valid inputs replace a fraction of the mutations, so no corpus needs to be stored.
std::string generate_valid_input(uint32_t seed);
void test_input(std::string_view input);

// Aborts unless `condition` holds.
void require_condition(bool condition, std::source_location location = std::source_location::current());

}  // namespace clustermap::fuzz
