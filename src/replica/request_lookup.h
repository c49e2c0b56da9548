#pragma once

#include <absl/container/flat_hash_map.h>

#include "replica/context.h"

namespace clustermap::replica {

inline constexpr size_t kMaxIdentifierBytes = 1024;

using RecordedResults = absl::flat_hash_map<std::string, pb::CommandResult>;  // By request key.

// Empty if `command` has no request id, or an identifier over kMaxIdentifierBytes.
std::string make_request_key(const pb::Command& command);

// Looks up the request ids of each Forward. If that needs the disk, the Forward waits for another thread.
class RequestLookup {
 public:
  // `results` are current at the time of the call. They are null if the lookup was cancelled.
  using Handler = std::function<void(MemberId origin_id, pb::Forward forward, const RecordedResults* results)>;

  RequestLookup(const Context& context, Handler on_done) : context_(context), on_done_(std::move(on_done)) {}

  // May call the handler at once.
  void add_forward(MemberId origin_id, pb::Forward forward);
  void handle_installation(const Installation& installation);
  void cancel_lookups();
  // How long the running read has lasted, if a Forward waits.
  Duration get_delay() const;

 private:
  struct WaitingForward {
    MemberId origin_id;
    pb::Forward forward;
  };

  void start_read();
  void finish_read(const RecordedResults& results);

  const Context& context_;
  Handler on_done_;
  std::vector<WaitingForward> reading_;
  std::vector<WaitingForward> queued_;  // For the next read.
  std::optional<Duration> read_start_time_;
  absl::flat_hash_map<std::string, bool> is_outdated_by_key_;  // For the keys of the running read.
};

}  // namespace clustermap::replica
