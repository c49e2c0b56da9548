#pragma once

#include <string>
#include <unordered_map>

namespace clustermap::gateway {

// Bounds the memory of large request and response bodies, for each principal and in total.
class BufferBudget {
 public:
  static constexpr size_t kMaxPrincipalBytes = 64 << 20;
  static constexpr size_t kMaxTotalBytes = 256 << 20;
  // Beyond those limits, only for the outcomes of commands, so that uploads and reads do not displace them.
  static constexpr size_t kOutcomeReserveBytes = 16 << 20;

  // The share of one body, released on destruction.
  class Reservation {
   public:
    Reservation(BufferBudget& budget, std::string principal) : budget_(budget), principal_(std::move(principal)) {}
    Reservation(const Reservation&) = delete;
    ~Reservation() { set_size(0); }

    // Returns false, and keeps the previous size, if the other reservations have reached a limit.
    [[nodiscard]] bool try_resize(size_t size, bool is_outcome = false) {
      const size_t reserve_bytes = is_outcome ? kOutcomeReserveBytes : 0;
      const auto entry = budget_.principal_bytes_.find(principal_);
      if (entry != budget_.principal_bytes_.end() && entry->second - size_ >= kMaxPrincipalBytes + reserve_bytes)
        return false;
      if (budget_.total_bytes_ - size_ >= kMaxTotalBytes + reserve_bytes) return false;
      set_size(size);
      return true;
    }

   private:
    void set_size(size_t size) {
      budget_.total_bytes_ += size - size_;
      size_t& principal_bytes = budget_.principal_bytes_[principal_];
      principal_bytes += size - size_;
      if (principal_bytes == 0) budget_.principal_bytes_.erase(principal_);
      size_ = size;
    }

    BufferBudget& budget_;
    std::string principal_;
    size_t size_ = 0;
  };

 private:
  std::unordered_map<std::string, size_t> principal_bytes_;
  size_t total_bytes_ = 0;
};

}  // namespace clustermap::gateway
