#pragma once

#include <filesystem>

namespace clustermap::sim {

// Runs the subscribers that the coordinator at `control_descriptor` assigns, until it closes that connection.
void run_subscriber_process(const std::filesystem::path& config_file, int control_descriptor);

}  // namespace clustermap::sim
