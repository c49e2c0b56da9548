#pragma once

#include <set>

#include "feed/subscriber.h"
#include "feed_simulator/service.h"
#include "net/ed25519.h"
#include "protocol/frame_decoder.h"

namespace clustermap::simulation::feeds {

inline constexpr std::string_view kClusterId = "simulated";
inline const std::string kChannelBinding(32, 'b');
// Every identity has this key.
const net::SigningKey& get_signing_key();

// A machine that accepts subscribers.
class ListeningHost : public Host {
 public:
  using Host::Host;
  virtual void accept_socket(Socket& socket, std::optional<RelayProbe> probe) = 0;
};

// What the machines of a simulation share.
struct World {
  explicit World(uint64_t seed) : scheduler(seed), service(scheduler) {}

  Scheduler scheduler;
  Service service;
  std::map<std::string, ListeningHost*> listeners;  // By host name.
  std::vector<net::Endpoint> members;
  // The relays whose greetings reach the subscribers as those of release 0.5, which cannot filter.
  std::set<std::string> old_relay_names;
  std::deque<Socket> sockets;
  std::deque<Pipe> pipes;
};

// Drives a feed::Subscriber as client::Session does, and checks everything that it delivers and claims.
class SubscriberProcess {
 public:
  struct Handlers {
    std::function<void(const feed::VerifiedEpochPtr&)> on_epoch = [](const auto&) {};
    Task on_status = [] {};
  };

  SubscriberProcess(World& world, Host& host, const pb::SubscriberHello& identity, feed::RelayDirectory relays,
                    feed::VerifiedEpochPtr cached_epoch, Handlers handlers);
  ~SubscriberProcess();

  const feed::VerifiedEpochPtr& get_epoch() const { return epoch_; }
  const feed::SubscriberStatus& get_status() const { return status_; }
  bool is_stale() const { return feed::is_stale(status_.confirmation_time, host_.read_clock()); }
  // The host name of the feeding relay, or empty.
  const std::string& get_relay_name() const { return relay_name_; }
  void request_confirmation();
  void request_interest(InterestPtr interest);

 private:
  struct Link {
    Socket& socket;
    bool is_old_relay = false;
    FrameDecoder decoder{kMaxFrameBytes};
  };

  void handle_input(feed::LinkId link_id, std::string_view bytes);
  void handle_close(feed::LinkId link_id, ErrorCode code);
  void handle_timer();
  void perform_effects();
  void send_request(feed::LinkId link_id, const pb::SubscriberRequest& request);
  void perform_effect(const feed::effect::OpenLink& effect);
  void perform_effect(const feed::effect::CloseLink& effect);
  void perform_effect(const feed::effect::SendHello& effect);
  void perform_effect(const feed::effect::SendRequest& effect);
  void perform_effect(const feed::effect::DeliverEpochs& effect);
  void perform_effect(const feed::effect::ReportFeedStart& effect);
  void perform_effect(const feed::effect::ReportDisconnect& effect);
  void perform_effect(const feed::SubscriberStatus& status);
  void perform_effect(const feed::effect::SetLinkExpensive& /*effect*/) {}
  void perform_effect(const feed::effect::DeliverEvent& /*effect*/) {}

  World& world_;
  Host& host_;
  std::string fence_key_;
  Handlers handlers_;
  feed::SubscriberContext context_;
  feed::VerifiedEpochPtr epoch_;
  feed::Subscriber subscriber_;
  feed::SubscriberStatus status_;
  std::map<feed::LinkId, std::shared_ptr<Link>> links_;
  std::set<uint64_t> permitted_interest_ids_{0};
  std::string relay_name_;
  bool is_performing_effects_ = false;
  feed::TimePoint timer_time_ = feed::TimePoint::max();
  feed::TimePoint last_timer_time_;
  int repeated_timer_count_ = 0;
};

// The machine of a client, a daemon or an agent. Its cache survives a restart.
class SubscriberHost final : public Host {
 public:
  SubscriberHost(World& world, std::string name, pb::SubscriberHello identity)
      : Host(world.scheduler, std::move(name)), world_(world), identity_(std::move(identity)) {}

  const pb::SubscriberHello& get_identity() const { return identity_; }
  SubscriberProcess& get_process() { return process_.value(); }
  // Running, fresh and at the service's newest epoch.
  bool is_current() const;

  // Of an agent. Later processes request it too.
  void request_interest(InterestPtr interest);
  // Whether it holds a map of that interest, or the whole map because a relay cannot filter.
  bool has_requested_interest() const;

  feed::VerifiedEpochPtr cached_epoch;

 private:
  void start_process() override;
  void stop_process() override { process_.reset(); }

  World& world_;
  pb::SubscriberHello identity_;
  std::optional<InterestPtr> interest_;
  std::optional<SubscriberProcess> process_;
};

}  // namespace clustermap::simulation::feeds
