#pragma once

#include "protocol/store.pb.h"
#include "store/page_timer.h"
#include "store/write_buffer.h"

namespace clustermap::store {

// Abridged results that have left the audit trail, by a digest of their request key. They answer late retries.
class ResultArchive {
 public:
  explicit ResultArchive(WriteBuffer& buffer) : buffer_(buffer) {}

  void add_result(std::string_view request_key, const pb::CommandResult& result);
  // The result has no principal, request id or time, a generic error message, and only a prefix of `body_sha256`.
  std::optional<pb::CommandResult> find_result(std::string_view request_key, ReadMode mode = ReadMode::kBlocking) const;
  // Lets the database delete the results that are over `day_count` days older than `time_ms`.
  void expire_results(int64_t time_ms, uint64_t day_count);
  // Deletes the results with an epoch above `last_epoch`. Submits batches.
  void delete_results_after(uint64_t last_epoch);

  // Returns the rows from `first_digest` on. `max_bytes` may be exceeded by one row.
  pb::ArchivePage read_page(std::string_view first_digest, size_t max_bytes, const PageTimer& timer) const;
  void import_page(const pb::ArchivePage& page);

 private:
  WriteBuffer& buffer_;
};

}  // namespace clustermap::store
