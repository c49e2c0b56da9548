#include "gateway/commands/retired_module_replacer.h"

#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "gateway/responses.h"
#include "net/ed25519.h"
#include "sandbox/engine.h"

namespace clustermap::gateway {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{100};
constexpr std::chrono::seconds kRetryInterval{2};

}  // namespace

RetiredModuleReplacer::RetiredModuleReplacer(net::EventLoop& loop, const OfferedModule& offered_module,
                                             const ReplicaClient& replica, Submitter& submitter, RelayQueries& relays,
                                             const HealthMonitor& health)
    : offered_module_(offered_module), replica_(replica), submitter_(submitter), timer_(loop) {
  timer_.start_periodic(kCheckInterval, [this, &relays, &health] {
    if (!is_finalization_due()) return;
    next_attempt_time_ = net::Clock::time_point::max();
    check_relay_releases(replica_, relays, health, std::string(kLocalPrincipal), [this](const Status& status) {
      status ? submit_finalization() : finish_attempt(status.error().message);
    });
  });
}

bool RetiredModuleReplacer::is_finalization_due() {
  const pb::ReplicaStatus& status = replica_.get_status();
  if (!status.quorum() || status.leader_id() != status.member_id()) return false;
  const EpochState& state = replica_.get_state();
  if (const std::string module = get_active_module(state); std::exchange(checked_module_, module) != module) {
    is_retired_ = sandbox::read_module_description(state.records.find_record(kModuleCodeKey).value_or("")).is_retired();
  }
  return is_retired_ && net::Clock::now() >= next_attempt_time_;
}

void RetiredModuleReplacer::submit_finalization() {
  pb::Command command;
  command.set_kind(pb::Command::ACTIVATE_MODULE);
  command.set_principal(std::string(kLocalPrincipal));
  // The id of the generation derives from it.
  command.set_request_id(encode_hex(net::generate_challenge()));
  command.set_description(fmt::format(R"({{"type":"upgrade.finalize","module":"{}"}})", offered_module_.hash));
  command.set_body(std::string(offered_module_.wasm));
  submitter_.submit_command(std::move(command), [this](const pb::SubmitAnswer& answer) {
    finish_attempt(answer.has_result()    ? answer.result().error().message()
                   : answer.has_refused() ? answer.refused().message()
                                          : answer.unknown().message());
  });
}

void RetiredModuleReplacer::finish_attempt(const std::string& reason) {
  if (!reason.empty()) spdlog::warn("retired_module_not_replaced reason={}", reason);
  next_attempt_time_ = net::Clock::now() + kRetryInterval;
}

}  // namespace clustermap::gateway
