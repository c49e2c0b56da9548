#pragma once

#include <list>
#include <set>

#include "clustermap-sim/control_protocol.h"
#include "clustermap-sim/server_process.h"
#include "os/descriptors.h"

namespace clustermap::sim {

// Runs `clustermapd relay` for the relays that are assigned to this machine, until it is destroyed.
class RelayProcesses {
 public:
  RelayProcesses(Recorder& recorder, const Options& options, const ClusterAccess& access, std::string host)
      : recorder_(recorder), options_(options), access_(access), host_(std::move(host)) {}

  // Creates the directory of the relay `name`, with a certificate from the ca.key beside the configuration's `ca_file`.
  // Returns its HOST:PORT. Throws std::runtime_error.
  std::string create_relay(const std::string& name);
  // The map must list them by now.
  void start_relays();
  // Those that have received the map. That of a rack must also be fed by one of `standalone_addresses`, if there are
  // any.
  size_t count_ready_relays(const std::vector<std::string>& standalone_addresses) const;
  // Pauses those of the relays `names` that run here, so that their connections neither answer nor close.
  void silence_relays(const std::set<std::string>& names);
  void restart_silent_relays();
  // Never blocks.
  void restart_exited_relays();

 private:
  uint16_t allocate_port();

  Recorder& recorder_;
  const Options& options_;
  const ClusterAccess& access_;
  std::string host_;  // The IP address of this machine.
  std::vector<UniqueDescriptor> port_reservations_;
  uint16_t last_port_ = 0;
  std::vector<std::filesystem::path> directories_;
  net::EventLoop loop_;
  TimeNs next_check_time_ = 0;
  std::list<ServerProcess> processes_;
  std::vector<const ServerProcess*> silent_processes_;
};

}  // namespace clustermap::sim
