#pragma once

#include <string_view>

namespace clustermap::server {

// Sends a message of sd_notify(3). With READY=1, `systemctl start` fails for a bad configuration.
void notify_service_manager(std::string_view message);

}  // namespace clustermap::server
