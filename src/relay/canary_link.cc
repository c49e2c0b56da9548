#include "relay/canary_link.h"

#include <algorithm>

#include "protocol/framing.h"
#include "protocol/past_epoch.h"

namespace clustermap::relay {
namespace {

constexpr std::chrono::milliseconds kReconnectDelay(10);

void withhold_records(const pb::HistoryQuery& query, const Writes& records, pb::HistoryPage& page) {
  page.clear_previous_records();
  page.clear_rewound_count();
  QuarantinedRecords quarantined;
  quarantined.add_records(records);
  auto& deltas = *page.mutable_deltas();
  const auto first_poison = std::ranges::find_if(deltas, [&](const pb::EpochDelta& delta) {
    return std::ranges::any_of(
        delta.writes(), [&](const pb::Write& write) { return quarantined.contains(write.key(), write.value()); });
  });
  deltas.erase(first_poison, deltas.end());
  if (deltas.empty()) page.set_oldest_epoch(query.first_epoch() + 1);
}

}  // namespace

CanaryLink::CanaryLink(net::EventLoop& loop, std::filesystem::path socket_path, VerdictHandler on_verdict)
    : loop_(loop), socket_path_(std::move(socket_path)), on_verdict_(std::move(on_verdict)), reconnect_timer_(loop) {
  connect_to_canary();
}

void CanaryLink::connect_to_canary() {
  connection_ = net::connect_unix(loop_, socket_path_);
  connection_->start(
      {.on_frame = std::bind_front(&CanaryLink::handle_frame, this), .on_close = [this](const std::string&) {
         connection_.reset();
         reconnect_timer_.start_once(kReconnectDelay, [this] { connect_to_canary(); });
       }});
  for (const PendingPage& pending : pending_pages_) connection_->send_message(pending.page);
}

void CanaryLink::check_page(const pb::HistoryQuery& query, pb::HistoryPage page,
                            feed::Upstream::HistoryHandler on_done) {
  if (connection_) connection_->send_message(page);
  pending_pages_.push_back({query, std::move(page), std::move(on_done)});
}

void CanaryLink::handle_frame(std::string_view payload) {
  pb::CanaryEvent event;
  if (!parse_message(payload, event)) throw std::runtime_error("the canary sent a frame that is not a CanaryEvent");
  if (event.has_verdict()) return on_verdict_(event.verdict());
  PendingPage pending = std::move(pending_pages_.at(0));
  pending_pages_.pop_front();
  const Writes& records = event.poison_records().writes();
  if (pending.query.accepts_quarantined_records()) {
    *pending.page.mutable_quarantined_records() = records;
  } else if (!records.empty()) {
    withhold_records(pending.query, records, pending.page);
  }
  pending.on_done(std::move(pending.page));
}

}  // namespace clustermap::relay
