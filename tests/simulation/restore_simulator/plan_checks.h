#pragma once

#include "world.h"

// Compare a plan with the commands that each state really has. Each throws std::runtime_error for a violated promise.
namespace clustermap::restore_simulation {

// The plan has every chosen command of the inputs of its source's generation, or says that it discards changes.
void check_inputs(const World& world, const restore::Evidence& evidence, const restore::Plan& plan,
                  Statistics& statistics);

// The plan keeps no result of a command that it lacks, and every fence keeps its owner.
void check_system_records(const World& world, const restore::Plan& plan, Statistics& statistics);

// A surviving member joins only if the plan has its chosen commands, also the pending ones, and does if it was an
// input.
void check_survivors(const World& world, const restore::Evidence& evidence, const restore::Decisions& decisions,
                     const restore::Plan& plan, Statistics& statistics);

}  // namespace clustermap::restore_simulation
