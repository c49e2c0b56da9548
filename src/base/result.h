#pragma once

#include <string>
#include <utility>
#include <variant>

#include "base/error_code.h"

namespace clustermap {

struct Error {
  ErrorCode code = ErrorCode::kUnknown;
  std::string message;  // Names the cause and the values.
  std::string field{};  // The input field at fault, if there is one.
};

// A value or an Error. Expected failures are returned; exceptions are for failures that end a process or a request.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

// `return {};` means success.
using Status = Result<std::monostate>;

}  // namespace clustermap
