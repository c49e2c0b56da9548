#include <map>

#include "map/racks.h"
#include "module/host_summary.h"
#include "module/queries/query.h"

namespace clustermap::module {
namespace {

struct Rack {
  std::string site;
  fb::HostSummaryT summary;
  std::map<std::string, fb::HostSummaryT> hosts;
};

void write_summary(map::JsonWriter& writer, const fb::HostSummaryT& summary) {
  writer.write_key("weight").write_decimal(summary.weight);
  writer.write_field("daemon_count", summary.daemon_count);
  writer.write_field("up_count", summary.up_count);
  writer.write_field("in_count", summary.in_count);
}

void write_rack(map::JsonWriter& writer, std::string_view name, const Rack& rack) {
  writer.begin_object();
  writer.write_field("name", name);
  if (!rack.site.empty()) writer.write_field("site", std::string_view(rack.site));
  write_summary(writer, rack.summary);
  writer.write_key("hosts").begin_array();
  for (const auto& [host_name, host] : rack.hosts) {
    writer.begin_object();
    writer.write_field("name", host_name);
    write_summary(writer, host);
    writer.write_field("version", host.version);
    writer.end_object();
  }
  writer.end_array();
  writer.end_object();
}

Status read_topology(const Query& query) {
  // An upper bound of the JSON of one rack or host, without its name.
  constexpr size_t kSummaryBytes = 160;
  fb::HostSummaryT cluster;
  std::map<std::string, Rack> racks;
  size_t response_bytes = kSummaryBytes;
  const auto add_host = [&](std::string_view key, const fb::HostSummary& record) -> Status {
    const HostSummaryKey names = parse_summary_key(key);
    Rack& rack = racks[std::string(names.rack)];
    fb::HostSummaryT& host = rack.hosts[std::string(names.host)];
    if (rack.summary.daemon_count == 0) {
      rack.site = map::find_rack_site(query.records, names.rack);
      response_bytes += kSummaryBytes + names.rack.size() + rack.site.size();
    }
    if (host.daemon_count == 0) response_bytes += kSummaryBytes + names.host.size();
    const fb::HostSummaryT summary = map::unpack_record(record);
    for (fb::HostSummaryT* sum : {&cluster, &rack.summary, &host}) add_summary(*sum, summary);
    if (response_bytes <= abi::kMaxResponseBytes) return {};
    return make_error(kLimitExceeded, "", "the topology exceeds ", abi::kMaxResponseBytes, " bytes; read /v1/daemons");
  };
  RETURN_IF_ERROR(visit_decoded<fb::HostSummary>(query.records, kHostSummaryPrefix, add_host));
  write_summary(query.writer, cluster);
  query.writer.write_key("racks").begin_array();
  for (const auto& [name, rack] : racks) write_rack(query.writer, name, rack);
  query.writer.end_array();
  return {};
}

}  // namespace

const Route kTopologyRoute{
    "/v1/topology", "Show racks and hosts with their daemon counts", {}, read_topology, "Topology"};

}  // namespace clustermap::module
