#pragma once

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include "feed/delay_histogram.h"
#include "gateway/http/exchange.h"
#include "net/event_loop.h"
#include "protocol/command.pb.h"

namespace clustermap::gateway {

// The gateway's counters and histograms. docs/monitoring.md describes them.
class Metrics {
 public:
  // A value that is read at scrape time. A name that ends in _total is a counter, any other a gauge.
  struct Sample {
    std::string name;  // Without the prefix clustermap_.
    double value;
    std::vector<prometheus::ClientMetric::Label> labels{};
  };

  static constexpr const char* kContentType = "text/plain; version=0.0.4; charset=utf-8";

  Metrics();

  // Returns the Prometheus text format. Any thread may call it.
  static std::string serialize_samples(const std::vector<Sample>& samples);

  void record_response(const Exchange& exchange, int status, net::Clock::duration duration);
  void record_fault(const pb::Fault& fault);
  // Returns the recorded metrics, `samples` and `propagation` in the Prometheus text format.
  std::string serialize_with(const std::vector<Sample>& samples, const feed::DelayHistogram& propagation) const;

 private:
  struct RouteMetrics {
    prometheus::Counter* response_count;
    prometheus::Histogram* duration;
  };

  prometheus::Registry registry_;
  prometheus::Family<prometheus::Counter>& response_counts_;
  prometheus::Family<prometheus::Histogram>& durations_;
  prometheus::Family<prometheus::Counter>& fault_counts_;
  // By route and status. Saves building and hashing labels for each request.
  std::map<std::pair<std::string_view, int>, RouteMetrics> route_metrics_;
};

}  // namespace clustermap::gateway
