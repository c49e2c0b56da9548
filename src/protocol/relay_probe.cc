#include "protocol/relay_probe.h"

#include <fmt/format.h>

#include <charconv>

namespace clustermap {
namespace {

constexpr std::string_view kProbeName = "\020clustermap-probe";
constexpr std::string_view kOverdueName = "\022clustermap-overdue";
// Continues with 20 decimal digits.
constexpr std::string_view kEpochPrefix = "\032epoch=";

}  // namespace

std::string encode_relay_probe(const RelayProbe& probe) {
  return fmt::format("{}{}{:020}{}", kProbeName, kEpochPrefix, uint64_t{probe.epoch},
                     probe.needs_overdue_epoch ? kOverdueName : "");
}

std::optional<RelayProbe> find_relay_probe(std::string_view client_hello) {
  if (client_hello.find(kProbeName) == std::string_view::npos) return std::nullopt;
  // A subscriber of release 0.2 names no epoch, and has no use for any stale relay.
  uint64_t epoch = UINT64_MAX;
  if (const size_t position = client_hello.find(kEpochPrefix); position != std::string_view::npos) {
    const std::string_view digits = client_hello.substr(position + kEpochPrefix.size(), 20);
    std::from_chars(digits.data(), digits.data() + digits.size(), epoch);
  }
  return RelayProbe{epoch, client_hello.find(kOverdueName) != std::string_view::npos};
}

}  // namespace clustermap
