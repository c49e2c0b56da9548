#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace clustermap::module {

// Reads the lists that the controller sends as text. They have more elements than a JSON array may, and cost less fuel.
class NumberScanner {
 public:
  explicit NumberScanner(std::string_view text) : text_(text) {}

  bool is_at_end() const { return text_.empty(); }

  // Returns nullopt if no digit follows, or the number exceeds `maximum`, which must be less than 2^60.
  std::optional<uint64_t> scan_number(uint64_t maximum) {
    uint64_t number = 0;
    size_t size = 0;
    for (; size < text_.size() && text_[size] >= '0' && text_[size] <= '9'; ++size) {
      number = number * 10 + (text_[size] - '0');
      if (number > maximum) return std::nullopt;
    }
    text_.remove_prefix(size);
    return size == 0 ? std::nullopt : std::optional(number);
  }

  bool try_skip(char character) {
    if (!text_.starts_with(character)) return false;
    text_.remove_prefix(1);
    return true;
  }

  // Spaces separate the elements of a list.
  bool try_finish_element() { return is_at_end() || try_skip(' '); }

 private:
  std::string_view text_;
};

}  // namespace clustermap::module
