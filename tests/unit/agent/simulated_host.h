#pragma once

#include <deque>
#include <map>
#include <optional>

#include "agent/dispatcher.h"

namespace clustermap::agent {

// A host with one Dispatcher: its clock, the generations of its store, its sockets and its subscribers' processes.
// It fails the test when an invariant of the Dispatcher is violated.
class SimulatedHost final : Environment {
 public:
  static constexpr std::string_view kName = "host0";
  static constexpr size_t kSocketCapacity = 4;

  struct Mapping {
    std::shared_ptr<feed::VerifiedEpochPtr> generation;  // Its newest epoch.
    SectionMask sections = 0;
    size_t revocation_count = 0;  // The files of a section are shared by the generations between two revocations.
  };

  struct Process {
    Reader reader;
    std::deque<std::pair<pb::AttachmentEvent, Mapping>> socket{};
    std::vector<Mapping> received_mappings{};  // It could keep all of them.
    std::optional<Mapping> mapping{};          // That of get_map(), until it closes its socket.
    EpochNumber final_epoch = 0;
    EpochNumber announced_epoch = 0;
    EpochNumber reported_epoch = 0;
    std::vector<EpochNumber> past_epochs{};
    bool is_closed = false;
    bool is_known_to_agent = true;
    std::optional<Error> disconnect{};

    EpochNumber get_epoch() const { return mapping ? (*mapping->generation)->state.epoch : final_epoch; }
  };

  SimulatedHost() { restart_agent(); }

  SubscriberId attach_process(const Application& application);
  void send_request(SubscriberId id, const pb::AttachmentRequest& request);
  // Returns false if the socket is empty.
  bool receive_event(SubscriberId id);
  // The agent notices only at notice_close().
  void close_socket(SubscriberId id);
  void notice_close(SubscriberId id);
  void restart_agent();
  void advance_time(feed::Duration duration);
  feed::TimePoint get_time() const override { return now_; }

  std::optional<Dispatcher> dispatcher;
  std::map<SubscriberId, Process> processes;
  bool compacts_next_epoch = false;
  bool has_relay = false;
  size_t max_unread_generation_count = 2;
  std::vector<pb::AccessQuery> access_queries;
  std::optional<feed::TimePoint> confirmation_request_time;
  std::deque<pb::HistoryQuery> past_epoch_requests;
  std::optional<InterestPtr> requested_interest;
  size_t generation_count = 0;
  std::vector<map::IpAddress> local_addresses{*map::parse_ip_address("10.0.0.1")};

 private:
  void schedule_timer(feed::TimePoint time) override { timer_time_ = std::min(timer_time_, time); }
  bool is_local_address(const map::IpAddress& address) const override {
    return std::ranges::count(local_addresses, address) > 0;
  }
  void start_generation() override;
  bool publish_epoch(const feed::VerifiedEpochPtr& epoch) override;
  pb::AttachmentEvent::IndexedEpochs encode_indexed_epochs() const override { return {}; }
  std::string encode_roots() const override { return std::to_string((*generation_)->state.epoch); }
  void publish_confirmation(feed::TimePoint) override {}
  bool is_connected() const override { return has_relay; }
  void request_confirmation() override { confirmation_request_time = now_; }
  void request_interest(InterestPtr interest) override { requested_interest = std::move(interest); }
  void request_history(const pb::HistoryQuery& query) override { past_epoch_requests.push_back(query); }
  void send_request(pb::SubscriberRequest request) override;
  bool try_send_event(SubscriberId id, const pb::AttachmentEvent& event) override;
  bool try_send_generation(SubscriberId id, SectionMask sections) override;
  size_t get_max_unread_generation_count() const override { return max_unread_generation_count; }
  bool is_peer_closed(SubscriberId id) const override { return processes.at(id).is_closed; }
  void close_connection(SubscriberId id, const Error& reason) override;

  void replace_generation();
  void check_mappings() const;

  feed::TimePoint now_{std::chrono::hours(1)};
  feed::TimePoint timer_time_ = feed::TimePoint::max();
  std::shared_ptr<feed::VerifiedEpochPtr> generation_;
  size_t revocation_count_ = 0;
};

}  // namespace clustermap::agent
