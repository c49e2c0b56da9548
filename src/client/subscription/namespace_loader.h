#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "clustermap/client.h"
#include "net/poller.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::client {

// Asks the agent or the relay for the client's own attachments, and keeps the newest answer. An answer names its epoch,
// so it may come from any request and any connection.
class NamespaceLoader {
 public:
  // `send_request` may drop the request.
  NamespaceLoader(net::Poller& poller, std::function<void()> send_request)
      : send_request_(std::move(send_request)), retry_timer_(poller) {}

  // Repeats the request until find_attachments(min_epoch) has a result.
  void request_attachments(EpochNumber min_epoch);
  void handle_answer(const pb::ClientNamespaces& answer);
  // Thread-safe. Returns nullopt until an answer of `min_epoch` or a later epoch has arrived.
  std::optional<ClientAttachments> find_attachments(EpochNumber min_epoch) const;

 private:
  void repeat_request();

  std::function<void()> send_request_;
  net::Poller::Timer retry_timer_;
  EpochNumber requested_epoch_ = 0;
  mutable std::mutex mutex_;  // Guards the writes of `newest_`, and its reads by other threads.
  ClientAttachments newest_;
};

}  // namespace clustermap::client
