#pragma once

#include <concepts>
#include <cstdint>
#include <functional>

namespace clustermap {

// A 64-bit counter that converts to and from plain integers, as messages and arithmetic need, but cannot be assigned
// to, compared with or combined with a counter of another `Tag`.
template <typename Tag>
class DistinctNumber {
 public:
  constexpr DistinctNumber() = default;
  constexpr DistinctNumber(uint64_t value) : value_(value) {}
  template <typename OtherTag>
  DistinctNumber(DistinctNumber<OtherTag>) = delete;

  constexpr operator uint64_t() const { return value_; }
  constexpr DistinctNumber& operator+=(uint64_t count) { return *this = value_ + count; }
  constexpr DistinctNumber& operator-=(uint64_t count) { return *this = value_ - count; }
  constexpr DistinctNumber& operator++() { return *this += 1; }
  constexpr DistinctNumber& operator--() { return *this -= 1; }
  constexpr DistinctNumber operator++(int) { return value_++; }

  // The hook of Abseil.
  template <typename State>
  friend State AbslHashValue(State state, DistinctNumber number) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), number.value_);
  }

 private:
  uint64_t value_ = 0;
};

#define CLUSTERMAP_FORBID_MIXED_OPERATOR(symbol) \
  template <typename LeftTag, typename RightTag> \
    requires(!std::same_as<LeftTag, RightTag>)   \
  bool operator symbol(DistinctNumber<LeftTag>, DistinctNumber<RightTag>) = delete
CLUSTERMAP_FORBID_MIXED_OPERATOR(==);
CLUSTERMAP_FORBID_MIXED_OPERATOR(!=);
CLUSTERMAP_FORBID_MIXED_OPERATOR(<);
CLUSTERMAP_FORBID_MIXED_OPERATOR(<=);
CLUSTERMAP_FORBID_MIXED_OPERATOR(>);
CLUSTERMAP_FORBID_MIXED_OPERATOR(>=);
CLUSTERMAP_FORBID_MIXED_OPERATOR(+);
CLUSTERMAP_FORBID_MIXED_OPERATOR(-);
#undef CLUSTERMAP_FORBID_MIXED_OPERATOR

// The hooks of nlohmann::json.
template <typename Json, typename Tag>
void to_json(Json& json, DistinctNumber<Tag> number) {
  json = static_cast<uint64_t>(number);
}

template <typename Json, typename Tag>
void from_json(const Json& json, DistinctNumber<Tag>& number) {
  number = json.template get<uint64_t>();
}

}  // namespace clustermap

template <typename Tag>
struct std::hash<clustermap::DistinctNumber<Tag>> : std::hash<uint64_t> {};
