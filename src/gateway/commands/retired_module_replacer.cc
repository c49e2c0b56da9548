#include "gateway/commands/retired_module_replacer.h"

#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "gateway/commands/relay_release_check.h"
#include "net/ed25519.h"
#include "sandbox/engine.h"

namespace clustermap::gateway {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{100};
constexpr std::chrono::seconds kRetryInterval{2};

}  // namespace

RetiredModuleReplacer::RetiredModuleReplacer(Services& services) : services_(services), timer_(services.loop) {
  timer_.start_periodic(kCheckInterval, [this] {
    if (!is_finalization_due()) return;
    next_attempt_time_ = net::Clock::time_point::max();
    check_relay_releases(services_, std::string(kLocalPrincipal), [this](const Status& status) {
      status ? submit_finalization() : finish_attempt(status.error().message);
    });
  });
}

bool RetiredModuleReplacer::is_finalization_due() {
  const pb::ReplicaStatus& status = services_.replica.get_status();
  if (!status.quorum() || status.leader_id() != status.member_id()) return false;
  const EpochState& state = services_.replica.get_state();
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
  command.set_description(fmt::format(R"({{"type":"upgrade.finalize","module":"{}"}})", services_.offered_module));
  command.set_body(std::string(services_.offered_wasm));
  services_.submitter.submit_command(std::move(command), [this](const pb::SubmitAnswer& answer) {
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
