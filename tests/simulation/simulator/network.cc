#include "simulator/network.h"

#include <utility>

namespace clustermap::simulation {

void Network::set_link_state(MemberId sender_id, MemberId receiver_id, LinkState state) {
  Link& link = links_[{sender_id, receiver_id}];
  if (std::exchange(link.state, state) == state) return;
  scheduler_.record_event(state == LinkState::kOpen ? "link_opened" : "link_cut", "{}->{}", sender_id, receiver_id);
  for (auto& deliver : std::exchange(link.buffered_packets, {}))
    send_packet(sender_id, receiver_id, std::move(deliver));
}

void Network::set_pair_state(MemberId first_id, MemberId second_id, LinkState state) {
  set_link_state(first_id, second_id, state);
  set_link_state(second_id, first_id, state);
}

void Network::open_all_links() {
  for (const auto& [ids, link] : links_) set_link_state(ids.first, ids.second, LinkState::kOpen);
}

void Network::send_packet(MemberId sender_id, MemberId receiver_id, std::function<void()> deliver) {
  Link& link = links_[{sender_id, receiver_id}];
  if (link.state == LinkState::kBuffering) return link.buffered_packets.push_back(std::move(deliver));
  if (link.state == LinkState::kDropping || scheduler_.draw_chance(conditions_.loss_probability)) return;
  if (scheduler_.draw_chance(conditions_.duplicate_probability)) {
    scheduler_.schedule_event(conditions_.latency + scheduler_.draw_duration(conditions_.max_reorder_delay), deliver);
  }
  Duration delay = conditions_.latency + scheduler_.draw_duration(conditions_.jitter);
  if (scheduler_.draw_chance(conditions_.reorder_probability)) {
    delay += scheduler_.draw_duration(conditions_.max_reorder_delay);
  } else {
    delay = std::max(delay, link.last_arrival_time - scheduler_.get_time());
    link.last_arrival_time = scheduler_.get_time() + delay;
  }
  scheduler_.schedule_event(delay, [&link, deliver = std::move(deliver)] {
    if (link.state != LinkState::kDropping) deliver();
  });
}

}  // namespace clustermap::simulation
