#pragma once

#include <spdlog/sinks/sink.h>

#include <memory>

namespace clustermap::server {

// Writes to standard error from a thread of its own. A message waits briefly until it is written, so that a crash does
// not lose it. While standard error is blocked, messages are queued up to a limit, and then counted and dropped.
// Without a thread, they are dropped at once.
std::shared_ptr<spdlog::sinks::sink> create_log_sink(bool may_start_thread);

}  // namespace clustermap::server
