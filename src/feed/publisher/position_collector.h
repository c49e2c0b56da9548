#pragma once

#include "feed/position_table.h"
#include "feed/publisher/context.h"
#include "feed/publisher/epoch_history.h"

namespace clustermap::feed {

// Collects the answers of a publisher's subtree for one restoring generation. Every subscriber's position counts, but
// a daemon counts as having answered only by the word of someone who may speak for it in the publisher's map.
class PositionCollector {
 public:
  PositionCollector(const PublisherContext& context, const EpochHistory& history)
      : context_(context), history_(history) {}

  // Forgets the answers to any other generation.
  void select_generation(const std::string& encoded_generation);
  // `is_known` means that the publisher's map lists the sender's key or certificate. Ignores a report that answers
  // another generation.
  void add_report(const Identity& sender, bool is_known, const pb::PositionReport& report);
  // For a subscriber that knows no generations, whose hello names only its cached epoch.
  void add_hello(const Identity& sender, bool is_known, const pb::SubscriberHello& hello);
  void append_to_report(pb::PositionReport& report) const;

 private:
  void add_answer(const Identity& sender, bool is_known, pb::PositionReport::Answer answer);
  void add_attached_daemon(const Identity& agent, std::string_view encoded_proof);

  const PublisherContext& context_;
  const EpochHistory& history_;
  std::string generation_;
  pb::Ancestry ancestry_;  // Of the publisher's map when `generation_` was selected.
  PositionTable table_;
};

}  // namespace clustermap::feed
