#include "gateway/http/authentication.h"

#include <boost/beast/core/string.hpp>

#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "records/sha256.h"

namespace clustermap::gateway {
namespace {

// With correct clocks, ReplicaStatus::expiry_time_ms is less than this behind the cluster time.
constexpr int64_t kMaxExpiryLagMs = 2000;

}  // namespace

std::string_view get_bearer_token(std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  const size_t start = authorization.find_first_not_of(' ', kScheme.size());
  if (start == std::string_view::npos || !boost::beast::iequals(authorization.substr(0, kScheme.size()), kScheme))
    return {};
  return authorization.substr(start);
}

std::optional<Caller> find_caller(const ReplicaClient& replica, std::string_view authorization) {
  const std::string_view token = get_bearer_token(authorization);
  if (token.empty()) return std::nullopt;
  std::string credential(to_view(compute_sha256({token})));
  const auto* record = map::find_decoded<fb::Token>(replica.get_state().records, map::make_token_key(credential));
  if (record == nullptr || map::has_expired(record->expires_at_ms(), replica.get_cluster_time_ms()))
    return std::nullopt;
  // One machine's clock cannot show that a token is still valid.
  if (record->expires_at_ms() != 0 && !replica.has_cluster_time()) return std::nullopt;
  const fb::Role role = record->role();
  return Caller{.principal = record->name()->str(),
                .credential = std::move(credential),
                .expires_at_ms = record->expires_at_ms(),
                .is_admin = role == fb::Role::Admin,
                .is_reader = role == fb::Role::Reader || role == fb::Role::Backup,
                .may_back_up = role == fb::Role::Admin || role == fb::Role::Backup,
                .read_scope = map::ReadScope::find_for_token(*record)};
}

bool is_expiry_uncertain(const ReplicaClient& replica, std::string_view authorization) {
  const std::string key = map::make_token_key(to_view(compute_sha256({get_bearer_token(authorization)})));
  const auto* record = map::find_decoded<fb::Token>(replica.get_state().records, key);
  const int64_t lag_ms = replica.is_time_certain() ? kMaxExpiryLagMs : 0;
  return record != nullptr && record->expires_at_ms() > replica.get_status().expiry_time_ms() + lag_ms;
}

bool is_token_quarantined(const ReplicaClient& replica, std::string_view authorization) {
  const std::string key = map::make_token_key(to_view(compute_sha256({get_bearer_token(authorization)})));
  const auto value = replica.get_state().records.find_record(key);
  return value && map::decode_record<fb::Token>(*value) == nullptr;
}

}  // namespace clustermap::gateway
