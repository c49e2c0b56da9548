#include "unit/agent/simulated_host.h"

#include <gtest/gtest.h>

namespace clustermap::agent {

SubscriberId SimulatedHost::attach_process(const Application& application) {
  const SubscriberId id = processes.size() + 1;
  processes[id] = {application.reader};
  dispatcher->add_subscriber(id, application);
  return id;
}

void SimulatedHost::send_request(SubscriberId id, const pb::AttachmentRequest& request) {
  if (!processes.at(id).is_known_to_agent) return;
  if (const Status status = dispatcher->handle_request(id, request); !status) {
    dispatcher->remove_subscriber(id);
    close_connection(id, status.error());
  }
}

bool SimulatedHost::receive_event(SubscriberId id) {
  Process& process = processes.at(id);
  if (process.is_closed || process.socket.empty()) return false;
  const auto [event, mapping] = process.socket.front();
  process.socket.pop_front();
  if (event.has_generation()) {
    EXPECT_GE((*mapping.generation)->state.epoch, process.get_epoch());
    process.mapping = mapping;
    pb::AttachmentRequest request;
    request.set_generation_mapped(true);
    send_request(id, request);
  } else if (event.has_generation_ready()) {
    pb::AttachmentRequest request;
    request.set_get_generation(true);
    send_request(id, request);
  } else if (event.has_epoch()) {
    EXPECT_EQ(mapping.generation, process.mapping.value().generation) << "the roots belong to another generation";
    const EpochNumber epoch = std::stoull(event.epoch().roots());
    EXPECT_GT(epoch, process.announced_epoch);
    if (event.epoch().has_delta()) EXPECT_EQ(epoch, process.announced_epoch + 1);
    for (const pb::Write& write : event.epoch().delta().writes()) {
      EXPECT_TRUE(contains_key(process.mapping.value().sections, write.key()));
    }
    process.announced_epoch = epoch;
  } else if (event.has_history_page()) {
    process.past_epochs.emplace_back(event.history_page().query().first_epoch());
  }
  if (process.is_known_to_agent) dispatcher->handle_writable(id);
  return true;
}

void SimulatedHost::close_socket(SubscriberId id) {
  Process& process = processes.at(id);
  process.is_closed = true;
  process.final_epoch = process.get_epoch();
  process.mapping.reset();
}

void SimulatedHost::notice_close(SubscriberId id) {
  Process& process = processes.at(id);
  if (process.is_closed && std::exchange(process.is_known_to_agent, false)) dispatcher->remove_subscriber(id);
}

void SimulatedHost::restart_agent() {
  for (auto& [id, process] : processes) process.is_known_to_agent = false;
  generation_ = std::make_shared<feed::VerifiedEpochPtr>();
  ++revocation_count_;
  past_epoch_requests.clear();
  dispatcher.emplace(static_cast<Environment&>(*this), std::string(kName));
  dispatcher->set_source_address(*map::parse_ip_address("10.0.0.1"));
}

void SimulatedHost::advance_time(feed::Duration duration) {
  now_ += duration;
  if (now_ < timer_time_) return;
  timer_time_ = feed::TimePoint::max();
  dispatcher->handle_timer();
}

void SimulatedHost::start_generation() {
  ++revocation_count_;
  replace_generation();
}

void SimulatedHost::replace_generation() {
  generation_ = std::make_shared<feed::VerifiedEpochPtr>(*generation_);
  ++generation_count;
}

bool SimulatedHost::publish_epoch(const feed::VerifiedEpochPtr& epoch) {
  const bool is_new_generation = std::exchange(compacts_next_epoch, false) || !epoch->delta;
  if (is_new_generation) replace_generation();
  *generation_ = epoch;
  check_mappings();
  return is_new_generation;
}

void SimulatedHost::send_request(pb::SubscriberRequest request) {
  if (request.has_access_query()) access_queries.push_back(request.access_query());
  for (const pb::DownstreamReport::HeldEpoch& entry : request.report().held_epochs()) {
    Process& process = processes.at(entry.id());
    EXPECT_LE(entry.epoch(), process.get_epoch());
    process.reported_epoch = entry.epoch();
  }
}

bool SimulatedHost::try_send_event(SubscriberId id, const pb::AttachmentEvent& event) {
  Process& process = processes.at(id);
  EXPECT_TRUE(process.is_known_to_agent);
  if (process.socket.size() >= kSocketCapacity) return false;
  process.socket.emplace_back(event, Mapping{generation_, event.generation().sections()});
  return true;
}

bool SimulatedHost::try_send_generation(SubscriberId id, SectionMask sections) {
  pb::AttachmentEvent event;
  event.mutable_generation()->set_sections(sections);
  if (!try_send_event(id, event)) return false;
  Process& process = processes.at(id);
  EXPECT_EQ(std::ranges::count_if(process.socket, [](const auto& entry) { return entry.first.has_generation(); }), 1);
  process.received_mappings.push_back({generation_, sections, revocation_count_});
  check_mappings();
  return true;
}

void SimulatedHost::close_connection(SubscriberId id, const Error& reason) {
  processes.at(id).is_known_to_agent = false;
  processes.at(id).disconnect = reason;
}

// Revoked generations no longer change.
void SimulatedHost::check_mappings() const {
  for (const auto& [id, process] : processes) {
    for (const Mapping& mapping : process.received_mappings) {
      if (mapping.revocation_count != revocation_count_) continue;
      const EpochState& state = (*generation_)->state;
      const feed::Identity& identity = process.reader.identity;
      if (state.interest) {
        EXPECT_EQ(mapping.sections & ~kFilteredSections, 0U) << "process " << id << " can read a filtered section";
        EXPECT_TRUE(state.interest->contains_client(identity.name)) << "the agent cannot see a fence of process " << id;
      }
      const Status status = feed::authorize_identity(state.records, identity, mapping.sections);
      EXPECT_TRUE(status) << "process " << id << " can read epoch " << state.epoch << ": " << status.error().message;
    }
  }
}

}  // namespace clustermap::agent
