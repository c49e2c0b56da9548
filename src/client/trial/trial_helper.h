#pragma once

#include <string>
#include <string_view>

// The helper's side of trial_process.h.
namespace clustermap::client {

// The name of the helper's file, and its argv[0].
inline constexpr char kTrialProgramName[] = "clustermap-trial";
inline constexpr int kTrialResourceErrorStatus = 75;

// An agent is its own helper, so its main() passes argv[0].
inline bool is_trial_helper(std::string_view program_name) { return program_name == kTrialProgramName; }

// get_code_hash() and a terminator, so that no greeting is a prefix of another.
std::string make_trial_greeting();

// Writes the greeting to the socket that is standard input, and then a newline after each pb::TrialRequest from it.
// The process ends by a signal if it crashes or loops. Otherwise this returns its exit status, at the end of the input.
int run_trial_helper();

}  // namespace clustermap::client
