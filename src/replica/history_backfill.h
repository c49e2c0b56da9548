#pragma once

#include <map>

#include "replica/chunk_fragments.h"
#include "replica/chunk_timer.h"
#include "replica/context.h"

namespace clustermap::replica {

// Downloads the history rows that a snapshot deferred, results first, from whichever peers have them.
class HistoryBackfill {
 public:
  // `first_request_number` must differ between processes.
  HistoryBackfill(const Context& context, store::History& history, uint64_t first_request_number)
      : context_(context), history_(history), request_number_(first_request_number) {}

  // These return true if they have changed the store's state.
  bool send_request();
  bool handle_chunk(pb::TransferChunk& chunk);

  void handle_partial_message(MemberId sender_id);
  // Ignores the replies to all earlier requests.
  void cancel_request();
  // Time in which this member sends no request does not show that its peers lack the rows.
  void restart_gap_timeout() { progress_time_ = context_.now; }

 private:
  struct SenderComparison {
    std::map<MemberId, uint64_t> first_rows;  // Of the senders that have trimmed the start of the gap.
    bool is_finished = false;
  };

  std::optional<store::Series> find_incomplete_series() const;
  void select_next_sender();
  // If the sender of `chunk` has trimmed the start of the gap, this selects each other peer once, and then the one that
  // has trimmed the least. Returns true if `chunk` must be ignored.
  bool try_select_less_trimmed_sender(store::Series series, const pb::TransferChunk& chunk);

  const Context& context_;
  store::History& history_;
  ChunkTimer timer_;
  ChunkAssembler assembler_;
  MemberId sender_id_ = 0;
  std::map<store::Series, SenderComparison> comparisons_;
  uint64_t request_number_;
  uint64_t open_request_count_ = 0;  // The requests for the awaited chunk, which end at request_number_.
  Duration next_request_time_{};
  Duration progress_time_{};
};

}  // namespace clustermap::replica
