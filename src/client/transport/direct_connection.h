#pragma once

#include "client/cache/cache_writer.h"
#include "client/index/epoch_indexer.h"
#include "client/subscription/subscription_options.h"
#include "client/transport/attachment.h"
#include "client/transport/read_scheduler.h"
#include "client/transport/session.h"

namespace clustermap::client {

// A subscription's session with a relay, on the subscription's poller. It indexes each epoch and then caches it.
class DirectConnection final : private SessionListener {
 public:
  // No function may destroy the connection, and the constructor calls none.
  class Owner {
   public:
    virtual ~Owner() = default;
    // get_map() has changed. handle_direct_change() follows.
    virtual void handle_direct_map(const ClusterMap& map) = 0;
    // Any getter may have another result.
    virtual void handle_direct_change() = 0;
    // `relay_epoch` is that of the relay's refusal, or 0. handle_direct_change() follows.
    virtual void handle_direct_failure(const Error& error, EpochNumber relay_epoch) = 0;
    virtual void handle_history_page(const pb::HistoryPage& page) = 0;
    virtual void handle_namespaces(const pb::ClientNamespaces& answer) = 0;
    virtual void handle_revocations(const pb::Revocations& revocations) = 0;
    virtual const RecordSet& get_revocations() const = 0;
    virtual AttachmentListener::HeldEpoch get_held_epoch() const = 0;
    // The grant in `relay_epoch` permits `sections`. Returns true if the owner will replace this connection, and false
    // if it knows a later grant.
    virtual bool handle_permitted_sections(SectionMask sections, EpochNumber relay_epoch) = 0;
    // See ReadScheduler.
    virtual bool check_idleness() = 0;
  };

  // Resumes from `held_map`, or from `cache` if that map has epoch 0. `cache` may be null. `trial_program` is
  // that of EpochIndexer.
  DirectConnection(Owner& owner, net::Poller& poller, const ClientConfig& config, const SubscriptionOptions& options,
                   SectionMask sections, const ClusterMap& held_map, CacheWriter* cache, int trial_program);

  Session& get_session() { return session_; }
  SectionMask get_sections() const { return sections_; }
  // The last one that has fed the session.
  const net::Endpoint& get_relay() const { return relay_; }
  // The newest that is indexed.
  const ClusterMap& get_map() const { return indexer_.get_map(); }
  EpochRange get_indexed_epochs() const { return indexer_.get_indexed_epochs(); }
  std::string describe_unused_cache() const { return indexer_.describe_unused_cache(); }
  bool has_caught_up() const { return session_.has_caught_up() && indexer_.is_current(); }
  // Of get_map().
  feed::TimePoint get_confirmation_time() const;
  // Null unless the library fails on the session's epoch.
  const Error* find_index_error() const;
  // Returns whether an application that has `published_epoch` may see get_map(), and if so raises the cache's
  // high-water mark. `start_time` is that of the subscription.
  bool try_release_map(EpochNumber published_epoch, feed::TimePoint start_time);
  // Tells the relay why the subscriber is not attached, unless it knows.
  void report_agent_error(const std::string& message);
  void resume_reads() { reads_.start_watching(); }

 private:
  VerifiedEpochPtr load_first_epoch(SectionMask sections);
  void advance_indexer();

  void handle_epoch(const VerifiedEpochPtr& epoch) override;
  std::optional<EpochNumber> get_lagging_epoch() const override { return indexer_.get_lagging_epoch(); }
  void handle_status_change() override { advance_indexer(); }
  void handle_confirmation() override { advance_indexer(); }
  void handle_feed_start(const feed::FeedStart& start) override;
  void handle_disconnect(const Error& error) override;
  void handle_history_page(const pb::HistoryPage& page) override { owner_.handle_history_page(page); }
  const RecordReader* get_revocations() const override { return &owner_.get_revocations(); }
  void handle_relay_event(const pb::RelayEvent& event) override;
  void complete_positions(pb::PositionReport& report) override;

  Owner& owner_;
  CacheWriter* cache_;
  const SectionMask sections_;
  const bool requests_all_sections_;
  const std::optional<DaemonId> daemon_id_;
  EpochIndexer indexer_;
  EpochNumber first_epoch_ = 0;  // The held or the cached one.
  net::Endpoint relay_;
  EpochNumber relay_epoch_ = 0;
  std::string reported_agent_error_;
  bool is_replaced_ = false;
  bool is_refusal_outdated_ = false;
  SessionGroup group_;
  Session session_;
  ReadScheduler reads_;
};

}  // namespace clustermap::client
