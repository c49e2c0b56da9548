#include <gmock/gmock.h>

#include <random>

#include "feed/access_query.h"
#include "unit/agent/simulated_host.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::agent {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kIdentityCount = 4;
const std::string kPublicKey(32, 'k');

std::string make_name(uint32_t index) { return "vm" + std::to_string(index); }

Application make_application(bool is_daemon, uint32_t index, uint32_t address_index = 1) {
  feed::Identity identity{.kind = is_daemon ? feed::Identity::Kind::kDaemon : feed::Identity::Kind::kClient,
                          .daemon_id = index,
                          .name = is_daemon ? "" : make_name(index),
                          .instance_id = "instance",
                          .public_key = kPublicKey};
  identity.address.ip = *map::parse_ip_address("10.0.0." + std::to_string(address_index));
  return {.reader = {identity, address_index != 1}};
}

pb::AttachmentRequest make_past_epoch_request(EpochNumber epoch) {
  pb::AttachmentRequest request;
  *request.mutable_get_history() = make_history_query(epoch, 1);
  return request;
}

// A cluster whose epochs reach the agent with a delay.
class Scenario {
 public:
  Scenario() {
    for (uint32_t index = 0; index < kIdentityCount; ++index) {
      put_client(index, 0);
      put_daemon(index, "host0");
    }
    undelivered_epochs.push_back(builder.seal_snapshot());
    confirm_epochs();
  }

  void put_client(uint32_t index, SectionMask sections) {
    fb::ClientT client = test::make_client(make_name(index), kPublicKey, {});
    client.sections = sections;
    builder.put_object(client);
  }

  void put_daemon(DaemonId id, std::string host_name) {
    fb::DaemonT daemon = test::make_daemon(id);
    daemon.host = std::move(host_name);
    daemon.public_key.assign(kPublicKey.begin(), kPublicKey.end());
    builder.put_object(daemon);
  }

  void commit_epoch() { undelivered_epochs.push_back(builder.seal_delta()); }

  void deliver_epoch() {
    if (undelivered_epochs.empty()) return;
    delivered_epoch = undelivered_epochs.front();
    undelivered_epochs.pop_front();
    host.dispatcher->handle_epoch(delivered_epoch);
  }

  void confirm_epochs() {
    while (!undelivered_epochs.empty()) deliver_epoch();
    host.dispatcher->handle_confirmation(host.get_time());
    host.advance_time(1us);
  }

  SubscriberId attach_and_map(const Application& application) {
    const SubscriberId id = host.attach_process(application);
    confirm_epochs();
    host.receive_event(id);
    return id;
  }

  std::optional<ErrorCode> get_disconnect_code(SubscriberId id) const {
    const std::optional<Error>& error = host.processes.at(id).disconnect;
    return error ? std::optional(error->code) : std::nullopt;
  }

  SimulatedHost host;
  test::EpochBuilder builder;
  std::deque<feed::VerifiedEpochPtr> undelivered_epochs;
  feed::VerifiedEpochPtr delivered_epoch;
};

class RandomScenario : public Scenario {
 public:
  explicit RandomScenario(uint32_t seed) : random_engine_(seed) {}

  void run_step() {
    const uint32_t choice = draw_number(100);
    if (choice < 15) return commit_random_change();
    if (choice < 35) return deliver_random_epoch();
    if (choice < 40) return confirm_epochs();
    if (choice < 48) return host.dispatcher->handle_barrier(delivered_epoch->state.epoch);
    if (choice < 55) return host.advance_time(std::chrono::milliseconds(draw_number(3)));
    if (choice < 61 || host.processes.empty()) {
      Application application = make_application(draw_number(2) == 0, draw_number(kIdentityCount), 1 + draw_number(3));
      application.requests_generations = host.processes.size() % 2 == 0;
      host.attach_process(application);
      return;
    }
    if (choice == 61) return draw_number(10) == 0 ? restart_agent() : host.dispatcher->handle_feed_start();
    // The newest processes are the most likely to be connected.
    const SubscriberId id = host.processes.size() - draw_number(std::min<size_t>(host.processes.size(), 6));
    if (choice < 64) return host.close_socket(id);
    if (choice < 66) return host.notice_close(id);
    if (choice < 72 && host.processes.at(id).mapping) {
      pb::AttachmentRequest request;
      request.set_epoch_notifications(true);
      notified_ids_.insert(id);
      return host.send_request(id, request);
    }
    host.receive_event(id);
  }

  void check_convergence() {
    confirm_epochs();
    const EpochNumber epoch = delivered_epoch->state.epoch;
    host.dispatcher->handle_barrier(epoch);
    for (auto& [id, process] : host.processes) {
      while (host.receive_event(id)) continue;
    }
    host.advance_time(1s);
    for (const auto& [id, process] : host.processes) {
      if (process.is_closed || !process.is_known_to_agent) continue;
      EXPECT_EQ(process.get_epoch(), epoch);
      EXPECT_TRUE(authorize_reader(delivered_epoch->state.records, process.reader, SimulatedHost::kName));
      if (process.reader.identity.is_daemon()) EXPECT_EQ(process.reported_epoch, epoch);
      if (notified_ids_.contains(id)) EXPECT_EQ(process.announced_epoch, epoch);
    }
  }

 private:
  uint32_t draw_number(size_t count) { return random_engine_() % count; }

  void commit_random_change() {
    const uint32_t index = draw_number(kIdentityCount);
    const bool is_denial = draw_number(4) == 0;
    const std::optional<std::string_view> fence = is_denial ? std::optional<std::string_view>("x") : std::nullopt;
    switch (draw_number(6)) {
      case 0:
        builder.write_record(map::make_instance_blocklist_key(make_name(index), "instance"), fence);
        break;
      case 1:
        builder.write_record(map::make_address_blocklist_key(index % 2 == 0 ? "10.0.0.1" : "10.0.0.2/31"), fence);
        break;
      case 2:
        put_client(index, draw_number(8));
        if (is_denial) builder.write_record(map::make_client_key(make_name(index)), std::nullopt);
        break;
      case 3:
        put_daemon(index, is_denial ? "host1" : "host0");
        break;
      default:
        builder.write_record("p/other", std::to_string(draw_number(100)));
    }
    undelivered_epochs.push_back(draw_number(20) == 0 ? builder.seal_snapshot() : builder.seal_delta());
  }

  void deliver_random_epoch() {
    host.compacts_next_epoch = draw_number(10) == 0;
    deliver_epoch();
  }

  void restart_agent() {
    host.restart_agent();
    host.dispatcher->handle_epoch(std::make_shared<feed::VerifiedEpoch>(delivered_epoch->state));
  }

  std::mt19937 random_engine_;
  std::set<SubscriberId> notified_ids_;
};

TEST(Dispatcher, KeepsItsInvariantsInRandomRuns) {
  for (uint32_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomScenario scenario(seed);
    for (int count = 0; count < 500; ++count) scenario.run_step();
    scenario.check_convergence();
  }
}

// A host without daemons, whose relay answers a request for an interest only at follow_interest().
class FilteredScenario : public Scenario {
 public:
  FilteredScenario() {
    for (DaemonId id = 0; id < kIdentityCount; ++id) put_daemon(id, "host1");
    commit_epoch();
    confirm_epochs();
    host.has_relay = true;
  }

  // Delivers the held epoch again, with the requested interest.
  void follow_interest() {
    host.advance_time(1us);
    EpochState state = delivered_epoch->state;
    state.interest = host.requested_interest.value();
    if (state.interest) {
      state.records = filter_records(state.records, *state.interest);
      state.sections = kFilteredSections;
    }
    host.dispatcher->handle_epoch(std::make_shared<feed::VerifiedEpoch>(std::move(state)));
    host.dispatcher->handle_confirmation(host.get_time());
    host.advance_time(1us);
    for (auto& [id, process] : host.processes) {
      while (host.receive_event(id)) continue;
    }
  }

  SubscriberId attach_client(uint32_t index, SectionMask sections = kFilteredSections) {
    Application application = make_application(false, index);
    application.reader.requested_sections = sections;
    const SubscriberId id = host.attach_process(application);
    host.dispatcher->handle_confirmation(host.get_time());
    host.advance_time(1us);
    host.receive_event(id);
    return id;
  }

  void detach_process(SubscriberId id) {
    host.close_socket(id);
    host.notice_close(id);
  }

  void advance_time(feed::Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      host.dispatcher->record_activity();
      host.advance_time(1s);
    }
  }

  bool is_attached(SubscriberId id) const { return host.processes.at(id).mapping && !get_disconnect_code(id); }
  const std::vector<std::string>& get_requested_names() const { return (*host.requested_interest)->get_client_names(); }
};

TEST(Dispatcher, DecidesNothingByClientRecordsThatItHasNotFetched) {
  FilteredScenario scenario;
  scenario.builder.write_record(map::make_instance_blocklist_key("vm2", "instance"), "x");
  scenario.commit_epoch();
  scenario.confirm_epochs();
  scenario.attach_client(0);
  scenario.follow_interest();
  const SubscriberId granted_id = scenario.attach_client(1);
  const SubscriberId fenced_id = scenario.attach_client(2);
  const SubscriberId unknown_id = scenario.attach_client(9, kPublishedSections);
  scenario.advance_time(4s);
  for (const SubscriberId id : {granted_id, fenced_id, unknown_id}) {
    EXPECT_FALSE(scenario.is_attached(id) || scenario.get_disconnect_code(id));
  }
  EXPECT_THAT(scenario.get_requested_names(), testing::ElementsAre("vm0", "vm1", "vm2", "vm9"));
  scenario.follow_interest();
  EXPECT_TRUE(scenario.is_attached(granted_id));
  EXPECT_EQ(scenario.get_disconnect_code(fenced_id), ErrorCode::kBlocklisted);
  EXPECT_EQ(scenario.get_disconnect_code(unknown_id), ErrorCode::kUnauthenticated);
  EXPECT_THAT(scenario.get_requested_names(), testing::ElementsAre("vm0", "vm1"));
}

TEST(Dispatcher, ServesOnlyTheClientsOfItsInterestWhileItIsCutOff) {
  FilteredScenario scenario;
  const SubscriberId first_id = scenario.attach_client(0);
  scenario.follow_interest();
  scenario.detach_process(first_id);
  scenario.host.has_relay = false;
  scenario.advance_time(1min);
  EXPECT_TRUE(scenario.is_attached(scenario.attach_client(0)));
  EXPECT_EQ(scenario.get_disconnect_code(scenario.attach_client(1)), ErrorCode::kUnavailable);
  EXPECT_EQ(scenario.get_disconnect_code(scenario.attach_client(0, kPublishedSections)), ErrorCode::kUnavailable);
}

// SimulatedHost fails if a departed reader keeps a generation that lacks what it took.
TEST(Dispatcher, TakesTheUnionOfItsSubscribersAndKeepsItForTheRetention) {
  FilteredScenario scenario;
  const SubscriberId remaining_id = scenario.attach_client(0);
  const SubscriberId departed_id = scenario.attach_client(1);
  scenario.follow_interest();
  const SubscriberId whole_map_id = scenario.attach_client(1, kPublishedSections);
  EXPECT_FALSE(scenario.is_attached(whole_map_id));
  scenario.follow_interest();
  EXPECT_EQ(scenario.host.processes.at(whole_map_id).mapping.value().sections, kPublishedSections);

  scenario.detach_process(whole_map_id);
  scenario.advance_time(InterestPolicy::kRetention - 20s);
  EXPECT_EQ(scenario.host.requested_interest, InterestPtr());
  scenario.advance_time(40s);
  EXPECT_THAT(scenario.get_requested_names(), testing::ElementsAre("vm0", "vm1"));
  scenario.follow_interest();
  scenario.detach_process(departed_id);
  scenario.advance_time(InterestPolicy::kRetention + 20s);
  EXPECT_THAT(scenario.get_requested_names(), testing::ElementsAre("vm0"));
  scenario.follow_interest();
  EXPECT_TRUE(scenario.is_attached(remaining_id));
}

TEST(Dispatcher, FetchesTheWholeMapForAnAttachedClientWhoseGrantGainsTheAccessSection) {
  FilteredScenario scenario;
  scenario.put_client(0, kFilteredSections);
  scenario.commit_epoch();
  scenario.confirm_epochs();
  const SubscriberId id = scenario.attach_client(0, kPublishedSections);
  scenario.follow_interest();
  ASSERT_NE(scenario.host.requested_interest, InterestPtr());
  scenario.put_client(0, 0);
  scenario.delivered_epoch = scenario.builder.seal_delta();
  scenario.follow_interest();
  EXPECT_EQ(scenario.host.processes.at(id).mapping.value().sections, kFilteredSections);
  scenario.follow_interest();
  EXPECT_EQ(scenario.host.processes.at(id).mapping.value().sections, kPublishedSections);
  EXPECT_TRUE(scenario.is_attached(id));
}

TEST(InterestPolicy, TakesTheWholeMapOnAStorageHostAndForTooManyClients) {
  const Scenario scenario;
  const feed::TimePoint now = scenario.host.get_time();
  const EpochState& state = scenario.delivered_epoch->state;
  EXPECT_FALSE(InterestPolicy("host0").choose_interest({.attached_client_names = {"vm0"}}, state, now));

  std::vector<std::string> names(600);
  for (size_t index = 0; index < names.size(); ++index) names[index] = std::string(120, 'v') + std::to_string(index);
  const auto choose_interest = [&](InterestPolicy& policy, int first_index, int end_index, feed::Duration time) {
    return policy.choose_interest({{names.begin() + first_index, names.begin() + end_index}}, state, now + time);
  };
  InterestPolicy policy("host1");
  EXPECT_EQ(choose_interest(policy, 0, 300, 0s)->get_client_names().size(), 300U);
  const InterestPtr interest = choose_interest(policy, 300, 600, 1s);
  EXPECT_TRUE(interest->contains_client(names[300]) && interest->contains_client(names[599]));
  EXPECT_LE(encode_interest(*interest).ByteSizeLong(), Interest::kMaxBytes);
  EXPECT_FALSE(choose_interest(policy, 0, 600, 2s));
}

TEST(Interest, KnowsTheKeysOfTheMap) {
  EXPECT_EQ(find_client_name(map::make_client_key("vm")), "vm");
  EXPECT_EQ(find_client_name(map::make_instance_blocklist_key("vm", "instance")), "vm");
  EXPECT_EQ(find_client_name(map::make_address_blocklist_key("10.0.0.0/8")), std::nullopt);
}

TEST(Dispatcher, DeniesNobodyForAFenceThatItReplaysWhileStale) {
  Scenario scenario;
  const SubscriberId id = scenario.attach_and_map(make_application(false, 0));
  for (const std::optional<std::string_view> fence : {std::optional<std::string_view>("x"), {}}) {
    scenario.builder.write_record(map::make_address_blocklist_key("10.0.0.1"), fence);
    scenario.commit_epoch();
  }
  scenario.host.advance_time(10s);
  scenario.confirm_epochs();
  EXPECT_EQ(scenario.get_disconnect_code(id), ErrorCode::kUnavailable);
  EXPECT_EQ(scenario.get_disconnect_code(scenario.attach_and_map(make_application(false, 0))), std::nullopt);
}

TEST(Dispatcher, RefusesAClientWhoseFenceIsStillInTransit) {
  Scenario scenario;
  scenario.builder.write_record(map::make_instance_blocklist_key("vm0", "instance"), "x");
  scenario.commit_epoch();
  const feed::TimePoint earlier_time = scenario.host.get_time();
  scenario.host.advance_time(1ms);
  const SubscriberId id = scenario.host.attach_process(make_application(false, 0));
  EXPECT_EQ(scenario.host.confirmation_request_time, scenario.host.get_time());
  scenario.host.dispatcher->handle_confirmation(earlier_time);
  scenario.host.advance_time(2s);
  EXPECT_FALSE(scenario.host.receive_event(id));
  scenario.confirm_epochs();
  EXPECT_EQ(scenario.get_disconnect_code(id), ErrorCode::kBlocklisted);
}

TEST(Dispatcher, AdmitsAfterTheBarrierOfTheOpening) {
  Scenario scenario;
  Application application = make_application(false, 0);
  application.opening_time = scenario.host.dispatcher->handle_opening();
  const SubscriberId early_id = scenario.host.attach_process(application);
  scenario.host.advance_time(1us);
  EXPECT_FALSE(scenario.host.receive_event(early_id));

  scenario.confirm_epochs();
  const SubscriberId late_id = scenario.host.attach_process(application);
  scenario.host.advance_time(1us);
  EXPECT_TRUE(scenario.host.receive_event(early_id));
  EXPECT_TRUE(scenario.host.receive_event(late_id));
}

TEST(Dispatcher, RefusesOnlyAfterTheBarrierOfTheHello) {
  Scenario scenario;
  Application application = make_application(false, kIdentityCount);
  application.opening_time = scenario.host.dispatcher->handle_opening();
  scenario.confirm_epochs();
  scenario.put_client(kIdentityCount, 0);
  scenario.commit_epoch();
  const SubscriberId id = scenario.host.attach_process(application);
  scenario.host.advance_time(1us);
  EXPECT_EQ(scenario.get_disconnect_code(id), std::nullopt);

  scenario.confirm_epochs();
  EXPECT_TRUE(scenario.host.receive_event(id));
  EXPECT_EQ(scenario.get_disconnect_code(id), std::nullopt);
}

TEST(Dispatcher, DecidesOnAStaleMapWithoutDenying) {
  Scenario scenario;
  Application newer = make_application(false, 1);
  newer.held_epoch = 2;
  const SubscriberId known_id = scenario.host.attach_process(make_application(false, 0));
  const SubscriberId unknown_id = scenario.host.attach_process(make_application(false, kIdentityCount));
  const SubscriberId newer_id = scenario.host.attach_process(newer);
  scenario.host.advance_time(feed::kMaxFreshAge);
  EXPECT_TRUE(scenario.host.receive_event(known_id));
  EXPECT_EQ(scenario.get_disconnect_code(unknown_id), ErrorCode::kUnavailable);
  EXPECT_EQ(scenario.get_disconnect_code(newer_id), ErrorCode::kUnavailable);
}

TEST(Dispatcher, AsksAMemberBeforeItAdmitsOnAStaleMap) {
  Scenario scenario;
  SimulatedHost& host = scenario.host;
  host.has_relay = true;
  scenario.builder.write_record(map::make_client_key(make_name(0)), std::nullopt);
  scenario.commit_epoch();
  for (uint32_t index = 0; index < 3; ++index) host.attach_process(make_application(false, index));
  host.advance_time(feed::kMaxFreshAge);
  ASSERT_EQ(host.access_queries.size(), 3);
  for (const auto& [id, process] : host.processes) EXPECT_TRUE(process.socket.empty());

  // The queries end with their feed, and the third gets no answer on the next one either.
  host.access_queries.clear();
  host.dispatcher->handle_feed_start();
  host.advance_time(1us);
  ASSERT_EQ(host.access_queries.size(), 3);
  for (const pb::AccessQuery& query : {host.access_queries[0], host.access_queries[1]}) {
    pb::AccessVerdict verdict;
    verdict.set_id(query.id());
    verdict.set_refusal(feed::find_access_refusal(scenario.undelivered_epochs.back()->state, query));
    host.dispatcher->handle_verdict(verdict);
  }
  EXPECT_EQ(scenario.get_disconnect_code(1), ErrorCode::kUnavailable);
  EXPECT_FALSE(host.receive_event(1));
  EXPECT_TRUE(host.receive_event(2));
  EXPECT_FALSE(host.receive_event(3));
  host.advance_time(feed::kAgentVerdictTimeout);
  EXPECT_TRUE(host.receive_event(3));
}

TEST(Dispatcher, SendsNoDescriptorsToAPausedSubscriberAtItsLimit) {
  Scenario scenario;
  scenario.host.max_unread_generation_count = 0;
  Application application = make_application(false, 0);
  application.requests_generations = true;
  const SubscriberId id = scenario.attach_and_map(application);
  for (int count = 0; count < 3; ++count) {
    scenario.host.compacts_next_epoch = true;
    scenario.commit_epoch();
    scenario.deliver_epoch();
  }
  const SimulatedHost::Process& process = scenario.host.processes.at(id);
  EXPECT_EQ(process.received_mappings.size(), 1);
  while (scenario.host.receive_event(id)) continue;
  EXPECT_EQ(process.get_epoch(), scenario.delivered_epoch->state.epoch);
}

TEST(Dispatcher, RefusesAnEpochOfAnotherHistory) {
  Scenario scenario;
  Application application = make_application(false, 0);
  application.held_epoch = 1;
  application.held_hash = scenario.delivered_epoch->state.hash;
  scenario.commit_epoch();
  EXPECT_EQ(scenario.get_disconnect_code(scenario.attach_and_map(application)), std::nullopt);
  application.held_epoch = 2;
  EXPECT_EQ(scenario.get_disconnect_code(scenario.attach_and_map(application)), ErrorCode::kHashMismatch);
  application.held_epoch = 3;
  EXPECT_EQ(scenario.get_disconnect_code(scenario.attach_and_map(application)), ErrorCode::kHashMismatch);
}

TEST(Dispatcher, StartsAGenerationOnlyForALocalFenceOrToForgetDepartedReaders) {
  Scenario scenario;
  scenario.attach_and_map(make_application(false, 0));
  scenario.builder.write_record(map::make_instance_blocklist_key("vm1", "instance"), "x");
  scenario.builder.write_record(map::make_address_blocklist_key("10.0.1.0/24"), "x");
  scenario.put_client(0, 0);
  scenario.commit_epoch();
  scenario.confirm_epochs();
  EXPECT_EQ(scenario.host.generation_count, 1);
  for (int count = 0; count < 1100; ++count) {
    const SubscriberId id = scenario.attach_and_map(make_application(true, 0));
    scenario.host.close_socket(id);
    scenario.host.notice_close(id);
    scenario.host.processes.at(id).received_mappings.clear();
  }
  EXPECT_EQ(scenario.host.generation_count, 2);
}

TEST(Dispatcher, AppliesFencesToItsNewSourceAddress) {
  Scenario scenario;
  scenario.builder.write_record(map::make_address_blocklist_key("10.0.9.9"), "x");
  scenario.commit_epoch();
  const SubscriberId undeclared_id = scenario.attach_and_map(make_application(false, 0));
  const SubscriberId declared_id = scenario.attach_and_map(make_application(false, 0, 2));
  scenario.host.dispatcher->set_source_address(*map::parse_ip_address("10.0.9.9"));
  EXPECT_EQ(scenario.get_disconnect_code(undeclared_id), ErrorCode::kBlocklisted);
  EXPECT_EQ(scenario.get_disconnect_code(declared_id), std::nullopt);
}

TEST(Dispatcher, AppliesFencesToAnEarlierSourceAddress) {
  Scenario scenario;
  scenario.commit_epoch();
  const SubscriberId id = scenario.attach_and_map(make_application(false, 0));
  scenario.host.dispatcher->set_source_address(*map::parse_ip_address("10.0.9.9"));
  EXPECT_EQ(scenario.get_disconnect_code(id), std::nullopt);
  scenario.builder.write_record(map::make_address_blocklist_key("10.0.0.1"), "x");
  scenario.commit_epoch();
  scenario.deliver_epoch();
  EXPECT_EQ(scenario.get_disconnect_code(id), ErrorCode::kBlocklisted);
}

TEST(Dispatcher, ServesPastEpochsBesideASubscriberThatDoesNotRead) {
  Scenario scenario;
  SimulatedHost& host = scenario.host;
  for (int count = 0; count < 205; ++count) scenario.commit_epoch();
  const SubscriberId stalled_id = scenario.attach_and_map(make_application(false, 0));
  const SubscriberId id = scenario.attach_and_map(make_application(false, 1));
  for (EpochNumber epoch = 100; epoch < 164; ++epoch) host.send_request(stalled_id, make_past_epoch_request(epoch));
  for (EpochNumber epoch = 1; epoch <= 50; ++epoch) host.send_request(id, make_past_epoch_request(epoch));
  size_t forwarded_count = 0;
  for (; !host.past_epoch_requests.empty(); ++forwarded_count) {
    const auto answer = std::make_shared<pb::HistoryPage>();
    *answer->mutable_query() = host.past_epoch_requests.front();
    host.past_epoch_requests.pop_front();
    host.dispatcher->handle_history_page(answer);
    host.receive_event(id);
  }
  EXPECT_THAT(host.processes.at(id).past_epochs, testing::SizeIs(50));
  EXPECT_EQ(forwarded_count, 50 + 8 + SimulatedHost::kSocketCapacity);
  for (EpochNumber epoch = 200; epoch < 205; ++epoch) host.send_request(stalled_id, make_past_epoch_request(epoch));
  EXPECT_EQ(scenario.get_disconnect_code(stalled_id), ErrorCode::kOverloaded);
}

TEST(Dispatcher, RefusesTheNoticeOfAClient) {
  Scenario scenario;
  const SubscriberId id = scenario.attach_and_map(make_application(false, 0));
  pb::AttachmentRequest request;
  request.mutable_notice()->set_shutdown(true);
  scenario.host.send_request(id, request);
  EXPECT_EQ(scenario.get_disconnect_code(id), ErrorCode::kForbidden);
}

TEST(Dispatcher, RevokesTheMappingOfADepartedReaderAfterACompaction) {
  Scenario scenario;
  const SubscriberId id = scenario.attach_and_map(make_application(false, 0));
  scenario.host.close_socket(id);
  scenario.host.notice_close(id);
  scenario.host.compacts_next_epoch = true;
  scenario.commit_epoch();
  scenario.confirm_epochs();
  const size_t generation_count = scenario.host.generation_count;
  scenario.builder.write_record(map::make_client_key("vm0"), std::nullopt);
  scenario.commit_epoch();
  scenario.confirm_epochs();
  EXPECT_EQ(scenario.host.generation_count, generation_count + 1);
}

TEST(Dispatcher, IgnoresTheFenceOfAnAddressThatTheHostHasGivenUp) {
  Scenario scenario;
  const SubscriberId id = scenario.attach_and_map(make_application(false, 0));
  scenario.host.dispatcher->set_source_address(*map::parse_ip_address("10.0.9.9"));
  scenario.host.local_addresses.clear();
  // The host checks each mapping against the address of its process.
  scenario.host.processes.at(id).reader.identity.address.ip = *map::parse_ip_address("10.0.9.9");
  scenario.builder.write_record(map::make_address_blocklist_key("10.0.0.1"), "x");
  scenario.commit_epoch();
  Application application = make_application(false, 1);
  application.reader.identity.address = scenario.host.processes.at(id).reader.identity.address;
  EXPECT_EQ(scenario.get_disconnect_code(scenario.attach_and_map(application)), std::nullopt);
  EXPECT_EQ(scenario.get_disconnect_code(id), std::nullopt);
}

TEST(Dispatcher, FetchesNoEpochAfterThePublishedOne) {
  Scenario scenario;
  SimulatedHost& host = scenario.host;
  const SubscriberId id = scenario.attach_and_map(make_application(false, 0));
  pb::AttachmentRequest request = make_past_epoch_request(1);
  request.mutable_get_history()->set_limit(10);
  host.send_request(id, request);
  host.send_request(id, make_past_epoch_request(2));
  ASSERT_THAT(host.past_epoch_requests, testing::SizeIs(1));
  EXPECT_EQ(host.past_epoch_requests.front().limit(), 1);
  host.receive_event(id);
  EXPECT_THAT(host.processes.at(id).past_epochs, testing::ElementsAre(2));
}

}  // namespace
}  // namespace clustermap::agent
