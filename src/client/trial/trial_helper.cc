#include "client/trial/trial_helper.h"

#include <sys/prctl.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <limits>

#include "client/index/code_hash.h"
#include "client/past/past_intervals.h"
#include "clustermap/pg_history.h"
#include "os/resource_error.h"
#include "protocol/framing.h"
#include "protocol/trial.pb.h"

namespace clustermap::client {
namespace {

// For each epoch. Indexing a map at the budget takes well under a second.
constexpr itimerval kCpuLimit{.it_value = {.tv_sec = 10}};

// A copy of the records that the library has sent, and its indexes.
class TrialMap {
 public:
  void run_request(pb::TrialRequest& request) {
    std::vector<PgId> pgs;
    for (const pb::TrialRequest::Pg& pg : request.pgs()) pgs.push_back({pg.pool_id(), pg.pg()});
    PastIntervals intervals(pgs, 1, std::numeric_limits<Epoch>::max());
    bool is_base = request.has_base();
    for (pb::TrialRequest::Epoch& epoch : *request.mutable_epochs()) {
      setitimer(ITIMER_VIRTUAL, &kCpuLimit, nullptr);
      index_epoch(epoch);
      if (!std::exchange(is_base, false)) intervals.add_map(map_);
    }
  }

 private:
  void index_epoch(pb::TrialRequest::Epoch& input) {
    const auto epoch = std::make_shared<VerifiedEpoch>();
    EpochState& state = epoch->state;
    if (!input.is_snapshot()) state.records = map_.get_state().contents.records;
    for (const pb::Write& write : input.writes()) {
      write.has_value() ? state.records.put_record(write.key(), write.value())
                        : state.records.delete_record(write.key());
    }
    state.epoch = map_.get_epoch() + 1;
    state.digests = get_published_digests(state.records);
    if (!input.is_snapshot()) {
      pb::EpochDelta delta;
      delta.mutable_writes()->Swap(input.mutable_writes());
      epoch->delta.emplace(delta);
    }
    map_ = advance_map(map_, epoch);
  }

  ClusterMap map_;
};

// Returns false at the end of the input. The library sends no request before the reply to the previous one.
bool try_read_request(pb::TrialRequest& request) {
  std::string input;
  std::array<char, 64 << 10> buffer;
  while (true) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(STDIN_FILENO, buffer.data(), buffer.size()));
    if (byte_count <= 0) return false;
    std::string_view frames = input.append(buffer.data(), byte_count);
    if (const auto payload = *take_frame(frames, UINT32_MAX)) return parse_message(*payload, request);
  }
}

}  // namespace

std::string make_trial_greeting() { return get_code_hash() + "."; }

int run_trial_helper() {
  prctl(PR_SET_NAME, kTrialProgramName);
  prctl(PR_SET_DUMPABLE, 0);  // A failed trial is repeated, and would fill the disk with core dumps.
  write_all(STDIN_FILENO, make_trial_greeting());
  TrialMap map;
  while (true) {
    try {
      pb::TrialRequest request;
      setitimer(ITIMER_VIRTUAL, &kCpuLimit, nullptr);
      if (!try_read_request(request)) return 0;
      map.run_request(request);
    } catch (const std::exception& error) {
      // The library gets any other exception too, and then sends a snapshot.
      if (os::is_resource_error(error)) return kTrialResourceErrorStatus;
    }
    write_all(STDIN_FILENO, "\n");
  }
}

}  // namespace clustermap::client
