#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace clustermap::module {

// Computes the fuel of a request, at least 10 times what it needs, from the number of records that it can touch.
// The host lowers it to abi::kMaxCommandFuel.
class FuelEstimate {
 public:
  explicit FuelEstimate(size_t command_count) : command_count_(command_count) {}

  // Provides for `count` pools or daemons that a record refers to.
  void add_references(size_t count) { reference_count_ += count; }
  // Provides for rewriting each record under `prefix`, and each that another command of the batch may add there.
  void add_records(std::string_view prefix);
  // Provides for one record for each other command of the batch.
  void add_batch_records() { record_count_ += command_count_ - 1; }
  // Gives the request the maximum.
  void add_unknown_records();
  // Gives a batch the maximum, and a single command nothing more.
  void add_unknown_batch_records();

  // True once further records cannot raise the result.
  bool is_saturated() const;
  uint64_t get_fuel() const;

 private:
  size_t command_count_;
  size_t seek_count_ = 0;
  uint64_t record_count_ = 0;
  uint64_t reference_count_ = 0;
};

}  // namespace clustermap::module
