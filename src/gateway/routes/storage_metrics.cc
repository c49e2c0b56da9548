// The metrics that name pools, daemons and tokens, and therefore need a token.
#include "gateway/health/expiry.h"
#include "gateway/routes/routes.h"

namespace clustermap::gateway {
namespace {

using Samples = std::vector<Metrics::Sample>;

void append_pool_samples(const pb::PoolUsage& pool, Samples& samples) {
  const std::string& name = pool.name();
  const auto add_sample = [&](const char* metric, uint64_t value) {
    samples.push_back({metric, static_cast<double>(value), {{"pool", name}}});
  };
  add_sample("pool_used_bytes", pool.byte_count());
  add_sample("pgs_below_min_size", pool.below_min_size_count());
  if (pool.has_available_bytes()) add_sample("pool_available_bytes", pool.available_bytes());
  if (pool.quota_bytes() != 0) add_sample("pool_quota_bytes", pool.quota_bytes());
  for (const auto& [state, count] : {std::pair{"clean", pool.clean_count()},
                                     {"degraded", pool.degraded_count()},
                                     {"inactive", pool.inactive_count()},
                                     {"unreported", pool.unreported_count()},
                                     {"unplaced", pool.unplaced_count()}}) {
    samples.push_back({"pgs", static_cast<double>(count), {{"pool", name}, {"state", state}}});
  }
}

void append_usage_samples(const pb::ControllerAnswer& usage, Samples& samples) {
  for (const pb::PoolUsage& pool : usage.pools()) append_pool_samples(pool, samples);
  double total_used_bytes = 0;
  double total_capacity_bytes = 0;
  for (const pb::DaemonUsage& daemon : usage.daemons()) {
    if (daemon.capacity_bytes() == 0) continue;
    const auto used_bytes = static_cast<double>(daemon.used_bytes());
    const auto capacity_bytes = static_cast<double>(daemon.capacity_bytes());
    samples.push_back({"daemon_used_ratio", used_bytes / capacity_bytes, {{"daemon", std::to_string(daemon.id())}}});
    total_used_bytes += used_bytes;
    total_capacity_bytes += capacity_bytes;
  }
  samples.push_back({"raw_used_bytes", total_used_bytes});
  samples.push_back({"raw_capacity_bytes", total_capacity_bytes});
}

void append_token_samples(const RecordReader& records, Samples& samples) {
  for (const TokenExpiry& token : list_token_expiries(records)) {
    samples.push_back({"token_expiry_timestamp_seconds",
                       static_cast<double>(token.expires_at_ms) / 1000,
                       {{"token", std::string(token.name)}}});
  }
}

Samples list_certificate_samples(const StorageServices& services) {
  constexpr int64_t kSecondsPerDay = 86'400;
  Samples samples;
  const auto add_sample = [&](const char* kind, std::string name, int64_t unix_time_s) {
    samples.push_back({"certificate_expiry_timestamp_seconds",
                       static_cast<double>(unix_time_s),
                       {{"kind", kind}, {"name", std::move(name)}}});
  };
  const CertificateExpiries expiries = read_certificate_expiries(services.tls.get_current());
  add_sample("member", std::to_string(services.config.member_id), expiries.own_time_s);
  add_sample("ca", "ca", expiries.authority_time_s);
  for (const auto& [name, day_count] : services.relays.get_fleet().get_certificate_day_counts())
    add_sample("relay", name, net::get_unix_time_ms() / 1000 + day_count * kSecondsPerDay);
  return samples;
}

void send_metrics(const StorageServices& services, const ExchangePtr& exchange, Result<pb::ControllerAnswer> usage) {
  const RecordSet& records = services.replica.get_state().records;
  Samples samples = list_certificate_samples(services);
  if (const auto age = find_backup_age(records, services.replica.get_cluster_time_ms()))
    samples.push_back({"backup_age_seconds", std::chrono::duration<double>(*age).count()});
  samples.push_back({"usage_known", usage ? 1.0 : 0.0});
  services.storage_thread.run_task(
      [records, samples = std::move(samples), usage = std::move(usage)]() mutable {
        append_token_samples(records, samples);
        if (usage) append_usage_samples(*usage, samples);
        return Response{200, Metrics::serialize_samples(samples), Metrics::kContentType};
      },
      exchange->send_response);
}

}  // namespace

void handle_get_storage_metrics(const StorageServices& services, const ExchangePtr& exchange) {
  if (exchange->is_stale) return send_metrics(services, exchange, make_no_quorum_error());
  pb::ControllerQuery query;
  query.set_lists_usage(true);
  query.set_estimates_available_bytes(true);
  services.controller.start_query(std::move(query), std::bind_front(send_metrics, std::cref(services), exchange));
}

}  // namespace clustermap::gateway
