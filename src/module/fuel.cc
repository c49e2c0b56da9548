#include "module/fuel.h"

#include <algorithm>

#include "module/abi.h"
#include "module/host_records.h"

namespace clustermap::module {
namespace {

// The first command also has the host's base fuel.
constexpr uint64_t kFirstCommandFuel = 60'000;
constexpr uint64_t kFuelPerCommand = 150'000;
constexpr uint64_t kFuelPerRecord = 300'000;
constexpr uint64_t kFuelPerReference = 30'000;
// Counting runs on the base fuel, so it stops here, and the request gets the maximum.
constexpr size_t kMaxSeekCount = 160;

}  // namespace

void FuelEstimate::add_records(std::string_view prefix) {
  add_batch_records();
  if (is_saturated()) return;
  const size_t key_count = HostRecords::count_keys(prefix, kMaxSeekCount - seek_count_);
  record_count_ += key_count;
  seek_count_ += key_count + 1;
}

void FuelEstimate::add_unknown_records() { seek_count_ = kMaxSeekCount; }

void FuelEstimate::add_unknown_batch_records() {
  if (command_count_ > 1) add_unknown_records();
}

bool FuelEstimate::is_saturated() const { return seek_count_ >= kMaxSeekCount; }

uint64_t FuelEstimate::get_fuel() const {
  if (is_saturated()) return abi::kMaxFuel;
  return std::min(abi::kMaxFuel, kFirstCommandFuel + (command_count_ - 1) * kFuelPerCommand +
                                     reference_count_ * kFuelPerReference + record_count_ * kFuelPerRecord);
}

}  // namespace clustermap::module
