#include "client/subscription/map_source.h"

#include <algorithm>

namespace clustermap::client {
namespace {

using TimePoint = os::BootClock::time_point;

constexpr uint64_t kClosed = UINT64_MAX;

size_t get_thread_index() {
  static std::atomic<size_t> next_index = 0;
  thread_local const size_t index = next_index++;
  return index;
}

}  // namespace

// One map, or one reader. A replaced reader's writer may go on, so the origin is closed first: no thread can then
// return an epoch from it that is later than `final_map`.
struct MapSource::Origin : std::enable_shared_from_this<Origin> {
  // Returns false if the origin is closed, and otherwise obliges close_origin() to keep at least `epoch`.
  bool try_admit_epoch(uint64_t epoch) const {
    uint64_t previous = admitted_epoch;
    while (previous < epoch && !admitted_epoch.compare_exchange_weak(previous, epoch)) {
    }
    return previous != kClosed;
  }

  // Requires a reader.
  TimePoint get_confirmation_time() const {
    const TimePoint time = reader->get_confirmation_time();
    return time == TimePoint::min() ? time : time + clock_offset;
  }

  std::optional<StoreReader> reader;
  mutable std::atomic<uint64_t> admitted_epoch = 0;
  std::optional<ClusterMap> minimum_map;  // Absent if the reader had reached it at the start.
  std::optional<ClusterMap> final_map;
  TimePoint final_confirmation_time = TimePoint::min();  // Holds for `final_map`.
  os::BootClock::duration clock_offset{};
};

MapSource::MapSource(SectionMask sections) {
  auto origin = std::make_shared<Origin>();
  origin->minimum_map = make_map({.sections = sections});
  replace_origin(std::move(origin));
}

MapSource::~MapSource() = default;

std::shared_ptr<const MapSource::Origin> MapSource::load_origin() const {
  ++loading_thread_count_;
  auto origin = origin_.load()->shared_from_this();
  --loading_thread_count_;
  return origin;
}

void MapSource::refresh_slot(Slot& slot) const {
  if (slot.origin.get() != origin_) slot.origin = load_origin();
  const Origin& origin = *slot.origin;
  if (slot.state.use_count() != 1) slot.state = std::make_shared<ClusterMap::State>();
  // Orders the coming writes after the reads of a thread that has just released its copy.
  std::atomic_thread_fence(std::memory_order_acquire);
  ClusterMap::State& state = *slot.state;
  if (origin.reader) {
    state.delta = nullptr;
    state.index_sources = {};
    slot.sequence = origin.reader->read_newest_epoch(state.contents);
    if (!origin.try_admit_epoch(state.contents.epoch)) {
      state = origin.final_map->get_state();
      return;
    }
    if (!origin.minimum_map || origin.minimum_map->get_epoch() <= state.contents.epoch) return;
  }
  state = origin.minimum_map->get_state();
}

auto MapSource::read_slot(const auto& read) const {
  Slot& slot = slots_[get_thread_index() % kSlotCount];
  if (slot.is_busy.exchange(true, std::memory_order_acquire)) [[unlikely]] {
    Slot private_slot;
    refresh_slot(private_slot);
    return read(private_slot);
  }
  if (slot.origin.get() != origin_ || (slot.origin->reader && slot.origin->reader->get_sequence() != slot.sequence)) {
    try {
      refresh_slot(slot);
    } catch (...) {
      slot.origin = nullptr;  // `slot.state` is incomplete.
      slot.is_busy.store(false, std::memory_order_release);
      throw;
    }
  }
  auto result = read(slot);
  slot.is_busy.store(false, std::memory_order_release);
  return result;
}

ClusterMap MapSource::get_map() const {
  return read_slot([](const Slot& slot) { return ClusterMap(slot.state); });
}

void MapSource::prefetch_map() const {
  __builtin_prefetch(&slots_[get_thread_index() % kSlotCount], 1);
  const Origin& origin = *origin_.load(std::memory_order_relaxed);
  __builtin_prefetch(&origin.minimum_map, 1);
  if (origin.reader) origin.reader->prefetch_header();
}

TimePoint MapSource::get_confirmation_time() const {
  const TimePoint reader_time = read_slot([](const Slot& slot) {
    const Origin& origin = *slot.origin;
    if (!origin.reader) return TimePoint::min();
    const TimePoint time = origin.get_confirmation_time();
    return origin.try_admit_epoch(origin.reader->get_epoch()) ? time : origin.final_confirmation_time;
  });
  return std::max(reader_time, confirmation_time_.load());
}

ClusterMap MapSource::close_origin() {
  origins_.reserve(origins_.size() + 1);  // An origin cannot be closed twice, so replace_origin() must not throw.
  Origin& origin = *origins_.back();
  if (!origin.reader) return *origin.minimum_map;
  origin.final_confirmation_time = origin.get_confirmation_time();
  while (true) {
    uint64_t admitted_epoch = (origin.final_map = get_map())->get_epoch();
    // A reader that is behind `minimum_map` has admitted a lower epoch.
    admitted_epoch = std::min(admitted_epoch, origin.admitted_epoch.load());
    if (origin.admitted_epoch.compare_exchange_strong(admitted_epoch, kClosed)) return *origin.final_map;
  }
}

void MapSource::replace_origin(std::shared_ptr<Origin> origin) {
  origins_.push_back(std::move(origin));
  origin_ = origins_.back().get();
  if (loading_thread_count_ == 0) origins_.erase(origins_.begin(), origins_.end() - 1);
  // A thread that no longer calls get_map() would otherwise keep an old generation in memory.
  for (Slot& slot : slots_) {
    if (slot.is_busy.exchange(true, std::memory_order_acquire)) continue;
    const auto released = std::pair(std::move(slot.origin), std::move(slot.state));
    slot.is_busy.store(false, std::memory_order_release);
  }
}

void MapSource::publish_map(const ClusterMap& map) {
  auto origin = std::make_shared<Origin>();
  const ClusterMap newest_map = close_origin();
  confirmation_time_ = std::max(confirmation_time_.load(), origins_.back()->final_confirmation_time);
  origin->minimum_map = newest_map.get_epoch() > map.get_epoch() ? newest_map : map;
  replace_origin(std::move(origin));
}

void MapSource::attach_reader(StoreReader reader, os::BootClock::duration clock_offset) {
  auto origin = std::make_shared<Origin>();
  if (const ClusterMap newest_map = close_origin(); newest_map.get_epoch() > reader.get_epoch()) {
    origin->minimum_map = newest_map;
  }
  origin->reader = std::move(reader);
  origin->clock_offset = clock_offset;
  replace_origin(std::move(origin));
}

void MapSource::detach_reader() { publish_map(get_map()); }

}  // namespace clustermap::client
