#include "gateway/health/metrics.h"

#include <prometheus/text_serializer.h>

#include "gateway/health/metric_descriptions.h"

namespace clustermap::gateway {
namespace {

prometheus::MetricFamily make_propagation_family(const feed::DelayHistogram& delays) {
  prometheus::ClientMetric metric;
  prometheus::ClientMetric::Histogram& histogram = metric.histogram;
  histogram.sample_sum = delays.get_sum_seconds();
  for (size_t index = 0; index < feed::DelayHistogram::kBucketCount; ++index) {
    histogram.sample_count += delays.get_bucket_count(index);
    // The bounds 1, 2.5 and 5 of each decade, from 1 ms on.
    if (const size_t step = index % 10; index < 10 || (step != 0 && step != 4 && step != 7)) continue;
    histogram.bucket.push_back(
        {histogram.sample_count, std::chrono::duration<double>(feed::DelayHistogram::get_upper_bound(index)).count()});
  }
  histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  return {"clustermap_propagation_seconds",
          "Time from the seal until a subscriber below this member holds the epoch; sampled.",
          prometheus::MetricType::Histogram,
          {std::move(metric)}};
}

}  // namespace

Metrics::Metrics()
    : response_counts_(prometheus::BuildCounter()
                           .Name("clustermap_http_responses_total")
                           .Help("HTTP responses by route and status code.")
                           .Register(registry_)),
      durations_(prometheus::BuildHistogram()
                     .Name("clustermap_http_request_duration_seconds")
                     .Help("Time from a complete request to the start of its response.")
                     .Register(registry_)),
      fault_counts_(prometheus::BuildCounter()
                        .Name("clustermap_gateway_faults_total")
                        .Help("Requests to this gateway that trapped in the module, before or after commit.")
                        .Register(registry_)) {}

void Metrics::record_response(const Exchange& exchange, int status, net::Clock::duration duration) {
  const auto [entry, is_new] = route_metrics_.try_emplace({exchange.route_name, status});
  if (is_new) {
    const std::string route(exchange.route_name);
    const prometheus::Histogram::BucketBoundaries buckets{0.0005, 0.001, 0.002, 0.003, 0.005, 0.01,
                                                          0.025,  0.05,  0.1,   0.25,  1,     5};
    entry->second = {&response_counts_.Add({{"route", route}, {"code", std::to_string(status)}}),
                     &durations_.Add({{"route", route}}, buckets)};
  }
  entry->second.response_count->Increment();
  entry->second.duration->Observe(std::chrono::duration<double>(duration).count());
}

void Metrics::record_fault(const pb::Fault& fault) {
  fault_counts_.Add({{"stage", fault.stage()}, {"fault", fault.kind()}}).Increment();
}

std::string Metrics::serialize_with(const std::vector<Sample>& samples, const feed::DelayHistogram& propagation) const {
  std::vector<prometheus::MetricFamily> families = registry_.Collect();
  families.push_back(make_propagation_family(propagation));
  return prometheus::TextSerializer().Serialize(families) + serialize_samples(samples);
}

std::string Metrics::serialize_samples(const std::vector<Sample>& samples) {
  std::map<std::string_view, std::vector<prometheus::ClientMetric>> metrics_by_name;
  for (const Sample& sample : samples) {
    metrics_by_name[sample.name].push_back(
        {.label = sample.labels, .counter = {sample.value}, .gauge = {sample.value}});
  }
  std::vector<prometheus::MetricFamily> families;
  families.reserve(metrics_by_name.size());
  for (auto& [name, metrics] : metrics_by_name) {
    families.push_back({"clustermap_" + std::string(name), std::string(get_metric_description(name)),
                        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge,
                        std::move(metrics)});
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace clustermap::gateway
