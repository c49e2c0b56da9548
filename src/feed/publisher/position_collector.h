#pragma once

#include "feed/position_table.h"
#include "feed/publisher/context.h"

namespace clustermap::feed {

// Collects the answers of a publisher's subtree for one restoring generation. Every subscriber's position counts, but
// a daemon counts as having answered only by the word of someone who may speak for it in the publisher's map.
class PositionCollector {
 public:
  explicit PositionCollector(const PublisherContext& context) : context_(context) {}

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
  std::string generation_;
  PositionTable table_;
};

}  // namespace clustermap::feed
