// The rows of the store. Each table is a column family, numbers are big-endian 64-bit integers, and the messages are in
// src/protocol/.
//
//   Table        Key                                               Value
//   default      format_version                                    A number
//                paxos_state, paxos_checkpoint, replicated_state   PaxosState, PaxosCheckpoint, ReplicatedState
//                "unsealed/", number                               A WriteSet installed since the last seal
//                caught_up                                         Empty; absent while the member must serve nothing
//                "~", digest of principal and request id           Unix day (2 bytes), abridged CommandResult
//   log          Log index                                         PaxosEntry, whose payload is a LogPayload
//   records      Record key                                        Its value at the last seal
//   commands     Row number                                        Weight of all earlier rows, PaxosEntry
//   results      Row number                                        Weight of all earlier rows, ResultBlock
//   epochs       Row number                                        Weight of all earlier rows, StoredEpoch
//   reproducers  Row number                                        Weight of all earlier rows, Fault
//   requests     Principal size (2 bytes), principal, request id   Row number in `results`
//   audit_index  "p", principal size, principal, row number        That row number
//                "f" (a fault), row number                         That row number
//
// Records, results and the applied index change in one atomic write. The weight of a row is its result count in
// `results`, and its size elsewhere. Trimming archives the results and advances a row number in `replicated_state`;
// whole files are deleted later, and compaction drops the index rows. Only the leader looks up request ids, so members
// that trim at different times cannot disagree. A series may have gaps, which `replicated_state` lists; see
// series_range.h.
#include "store/database.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

namespace clustermap::store {

std::string encode_number(uint64_t number) {
  std::string bytes(kNumberBytes, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), number);
  return bytes;
}

uint64_t decode_number(std::string_view bytes) {
  if (bytes.size() < kNumberBytes) {
    throw CorruptionError(fmt::format("a stored number has {} bytes, expected {}", bytes.size(), kNumberBytes));
  }
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace clustermap::store
