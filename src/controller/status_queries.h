#pragma once

#include <set>

#include "controller/status_table.h"

namespace clustermap::controller {

// Answers a gateway's questions about usage, or about the risks of stopping or erasing daemons. Each examines every PG.
// A command is checked before it enters the log, so the daemons of one that passed are reserved until the map can show
// it. Otherwise concurrent commands would each count on the copies that the others withdraw.
class StatusQueries {
 public:
  // Exceeds the time for which a gateway submits a command.
  static constexpr std::chrono::seconds kReservationLifetime{30};

  pb::ControllerAnswer answer_query(const RecordReader& records, const StatusTable& table,
                                    const pb::ControllerQuery& query);

 private:
  struct Reservation {
    EpochNumber up_from_epoch;  // The daemon's next boot ends the reservation.
    std::chrono::steady_clock::time_point expiry_time;
  };

  std::set<DaemonId> list_reserved_ids(const RecordReader& records);
  void reserve_daemons(const RecordReader& records, const std::set<DaemonId>& ids);

  std::map<DaemonId, Reservation> reservations_;
};

}  // namespace clustermap::controller
