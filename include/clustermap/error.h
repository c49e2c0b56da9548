#pragma once

#include <stdexcept>
#include <string>
#include <utility>

namespace clustermap::inline v1 {

// The exception that the library throws. what() names the cause and the values.
class ClientError : public std::runtime_error {
 public:
  ClientError(std::string code, const std::string& message) : std::runtime_error(message), code_(std::move(code)) {}

  // Stable and machine-readable, such as "not_found".
  const std::string& get_code() const { return code_; }

 private:
  std::string code_;
};

}  // namespace clustermap::inline v1
