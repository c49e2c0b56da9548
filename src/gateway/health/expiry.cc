#include "gateway/health/expiry.h"

#include <absl/time/time.h>

#include <map>
#include <span>

#include "base/generation.h"
#include "map/access.h"
#include "map/backup_time.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/token_hash.h"
#include "net/certificate_expiry.h"

namespace clustermap::gateway {
namespace {

// Two periods of clustermap-backup.timer.
constexpr std::chrono::hours kMaxBackupAge{48};
constexpr std::chrono::milliseconds kMaxTokenWarningTime = std::chrono::weeks(1);
constexpr int64_t kTokenLifetimeDivisor = 5;
constexpr size_t kMaxNamedTokenCount = 5;

std::vector<const X509*> list_authorities(SSL_CTX* context) {
  std::vector<const X509*> certificates;
  const STACK_OF(X509_OBJECT)* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (const X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index)))
      certificates.push_back(certificate);
  }
  return certificates;
}

int64_t get_expiry_time_s(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return timegm(&time);
}

std::string describe_tokens(std::vector<TokenExpiry> tokens) {
  std::ranges::sort(tokens, {}, [](const TokenExpiry& token) { return std::pair(token.expires_at_ms, token.name); });
  std::vector<std::string> parts;
  for (const TokenExpiry& token : std::span(tokens).first(std::min(tokens.size(), kMaxNamedTokenCount))) {
    const absl::Time time = absl::FromUnixMillis(token.expires_at_ms);
    parts.push_back(
        fmt::format("{} at {}", token.name, absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", time, absl::UTCTimeZone())));
  }
  if (tokens.size() > parts.size()) parts.push_back(fmt::format("and {} more", tokens.size() - parts.size()));
  return fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace

// The number of a generation is the time of its creation.
std::optional<std::chrono::milliseconds> find_backup_age(const RecordReader& records, int64_t now_ms) {
  const int64_t backup_ms = map::read_backup_time_ms(records);
  const int64_t start_ms = backup_ms != 0 ? backup_ms : static_cast<int64_t>(read_generation(records).number);
  if (start_ms == 0) return std::nullopt;
  return std::chrono::milliseconds(std::max<int64_t>(0, now_ms - start_ms));
}

std::vector<TokenExpiry> list_token_expiries(const RecordReader& records) {
  const auto get_rank = [](const fb::Token* token) {
    return map::get_token_rank(token->version(), token->expires_at_ms());
  };
  std::map<std::string_view, const fb::Token*> current_tokens;
  records.scan_records(map::kTokenPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* token = map::decode_record<fb::Token>(value);
    if (token == nullptr) return true;
    const fb::Token*& current = current_tokens[map::to_view(token->name())];
    if (current == nullptr || get_rank(token) > get_rank(current)) current = token;
    return true;
  });
  std::vector<TokenExpiry> expiries;
  for (const auto& [name, token] : current_tokens) {
    if (token->expires_at_ms() != 0) expiries.push_back({name, token->expires_at_ms(), token->ttl_seconds()});
  }
  return expiries;
}

CertificateExpiries read_certificate_expiries(SSL_CTX* context) {
  CertificateExpiries expiries{get_expiry_time_s(net::find_first_expiring_certificate(context)), INT64_MAX};
  for (const X509* authority : list_authorities(context))
    expiries.authority_time_s = std::min(expiries.authority_time_s, get_expiry_time_s(authority));
  return expiries;
}

void check_backup_age(const RecordReader& records, int64_t now_ms, std::vector<Warning>& warnings) {
  const std::optional<std::chrono::milliseconds> age = find_backup_age(records, now_ms);
  if (!age || *age < kMaxBackupAge) return;
  warnings.push_back(
      make_warning("backup_overdue", fmt::format("no backup was recorded for {} hours", *age / std::chrono::hours(1)),
                   "run `clustermapctl backup save FILE`, and enable or repair clustermap-backup.timer"));
}

void check_token_expiries(const RecordReader& records, int64_t now_ms, std::vector<Warning>& warnings) {
  std::vector<TokenExpiry> expiring_tokens;
  std::vector<TokenExpiry> expired_tokens;
  for (const TokenExpiry& token : list_token_expiries(records)) {
    int64_t period_ms = kMaxTokenWarningTime.count();
    if (token.ttl_seconds != 0) period_ms = std::min(period_ms, token.ttl_seconds * (1000 / kTokenLifetimeDivisor));
    if (token.expires_at_ms > now_ms + period_ms || token.expires_at_ms < now_ms - period_ms) continue;
    (map::has_expired(token.expires_at_ms, now_ms) ? expired_tokens : expiring_tokens).push_back(token);
  }
  const char* remedy =
      "run `clustermapctl token rotate NAME --ttl-seconds N` and pass on the new secret, or "
      "`clustermapctl token revoke NAME` if it is no longer needed";
  if (!expiring_tokens.empty())
    warnings.push_back(make_warning("token_expiring", "tokens expire: " + describe_tokens(expiring_tokens), remedy));
  if (!expired_tokens.empty()) {
    warnings.push_back(make_warning(
        "token_expired", "tokens have expired, so their requests fail: " + describe_tokens(expired_tokens), remedy));
  }
}

void check_certificates(SSL_CTX* context, std::vector<Warning>& warnings) {
  const X509* certificate = net::find_first_expiring_certificate(context);
  check_expiry(net::count_remaining_days(certificate),
               certificate == SSL_CTX_get0_certificate(context) ? "this member's certificate"
                                                                : "an intermediate CA of this member's certificate",
               "run `clustermapd certificate issue` and replace the identity file; no restart is needed", warnings);
  for (const X509* authority : list_authorities(context)) {
    check_expiry(net::count_remaining_days(authority), "a CA certificate", "rotate the CA, as its runbook describes",
                 warnings);
  }
}

}  // namespace clustermap::gateway
