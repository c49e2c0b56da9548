#include <map>

#include "module/queries/query.h"

namespace clustermap::module {
namespace {

struct Summary {
  void add_daemon(const fb::Daemon& daemon) {
    weight += daemon.weight();
    version = std::max(version, daemon.version());
    ++daemon_count;
    up_count += daemon.up();
    in_count += daemon.is_in();
  }

  void write_fields(map::JsonWriter& writer) const {
    writer.write_key("weight").write_decimal(weight);
    writer.write_field("daemon_count", daemon_count);
    writer.write_field("up_count", up_count);
    writer.write_field("in_count", in_count);
  }

  uint64_t weight = 0;
  uint64_t version = 0;
  uint32_t daemon_count = 0;
  uint32_t up_count = 0;
  uint32_t in_count = 0;
};

struct Rack {
  Summary summary;
  std::map<std::string, Summary> hosts;
};

void write_rack(map::JsonWriter& writer, std::string_view name, const Rack& rack) {
  writer.begin_object();
  writer.write_field("name", name);
  rack.summary.write_fields(writer);
  writer.write_key("hosts").begin_array();
  for (const auto& [host_name, host] : rack.hosts) {
    writer.begin_object();
    writer.write_field("name", host_name);
    host.write_fields(writer);
    writer.write_field("version", host.version);
    writer.end_object();
  }
  writer.end_array();
  writer.end_object();
}

Status read_topology(const Query& query) {
  // An upper bound of the JSON of one rack or host, without its name.
  constexpr size_t kSummaryBytes = 160;
  Summary cluster;
  std::map<std::string, Rack> racks;
  size_t response_bytes = kSummaryBytes;
  const auto add_daemon = [&](std::string_view, const fb::Daemon& daemon) -> Status {
    Rack& rack = racks[daemon.rack()->str()];
    Summary& host = rack.hosts[daemon.host()->str()];
    if (rack.summary.daemon_count == 0) response_bytes += kSummaryBytes + daemon.rack()->size();
    if (host.daemon_count == 0) response_bytes += kSummaryBytes + daemon.host()->size();
    for (Summary* summary : {&cluster, &rack.summary, &host}) summary->add_daemon(daemon);
    if (response_bytes <= abi::kMaxResponseBytes) return {};
    return make_error(kLimitExceeded, "", "the topology exceeds ", abi::kMaxResponseBytes, " bytes; read /v1/daemons");
  };
  RETURN_IF_ERROR(visit_decoded<fb::Daemon>(query.records, map::kDaemonPrefix, add_daemon));
  cluster.write_fields(query.writer);
  query.writer.write_key("racks").begin_array();
  for (const auto& [name, rack] : racks) write_rack(query.writer, name, rack);
  query.writer.end_array();
  return {};
}

}  // namespace

const Route kTopologyRoute{"/v1/topology", {}, read_topology};

}  // namespace clustermap::module
