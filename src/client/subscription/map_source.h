#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "client/index/map_state.h"
#include "records/shared_store.h"

namespace clustermap::client {

// The newest map of a subscriber, which comes from this process or from an agent's store.
// One thread at a time may call the non-const functions. Any thread may call the others, also in a forked child.
class MapSource {
 public:
  // Starts with the empty map of epoch 0, which has `sections`.
  explicit MapSource(SectionMask sections = kPublishedSections);
  ~MapSource();

  // Takes no lock and, within an epoch, writes no cache line that another thread uses. The epoch never decreases, also
  // between threads.
  ClusterMap get_map() const;
  // The later of the time that was set and that of the reader. Takes no lock. A get_map() that follows it returns at
  // least the epoch that it confirms.
  os::BootClock::time_point get_confirmation_time() const;

  // Starts to load what the next get_map() reads first, so that a thread with many sources overlaps their cache misses.
  // Unlike the functions above, it must not run concurrently with a non-const function.
  void prefetch_map() const;

  // Publish a map before its confirmation.
  void set_confirmation_time(os::BootClock::time_point time) { confirmation_time_ = time; }
  // Detaches the reader, and makes `map` the newest map unless that has a later epoch.
  void publish_map(const ClusterMap& map);
  // From now on get_map() follows the writer of `reader`, without any further call. While that writer is behind,
  // get_map() keeps returning the previous map. Replaces an earlier reader and its confirmation time, so that the
  // writer can still retract a confirmation. `clock_offset` is this process's clock minus the writer's.
  void attach_reader(StoreReader reader, os::BootClock::duration clock_offset = {});
  // Keeps the newest map and confirmation time, and stops following the writer.
  void detach_reader();

 private:
  struct Origin;
  // Caches a map for the threads with one index, so that they count references to a copy of their own.
  struct alignas(64) Slot {
    std::atomic<bool> is_busy = false;
    uint64_t sequence = 0;
    std::shared_ptr<const Origin> origin;
    std::shared_ptr<ClusterMap::State> state;
  };
  static constexpr size_t kSlotCount = 32;

  std::shared_ptr<const Origin> load_origin() const;
  void refresh_slot(Slot& slot) const;
  // Calls `read` with a current slot that no other thread uses meanwhile.
  auto read_slot(const auto& read) const;
  // Returns the newest map, which get_map() keeps returning until replace_origin().
  ClusterMap close_origin();
  void replace_origin(std::shared_ptr<Origin> origin);

  std::atomic<const Origin*> origin_ = nullptr;
  std::atomic<os::BootClock::time_point> confirmation_time_ = os::BootClock::time_point::min();
  std::vector<std::shared_ptr<Origin>> origins_;  // The last is origin_. A thread may be about to load the others.
  alignas(64) mutable std::atomic<uint32_t> loading_thread_count_ = 0;
  mutable std::array<Slot, kSlotCount> slots_;
};

}  // namespace clustermap::client
