#pragma once

#include "net/shared_epoch_sender.h"
#include "replica/node.h"
#include "replica/server/history_thread.h"

namespace clustermap::replica {

// One consumer's ordered stream: a snapshot or past deltas, then every seal. Events wait here, shared with the other
// consumers, until the connection is writable. A role maps each state from the replica's memory.
class Feed {
 public:
  using EventPointer = std::shared_ptr<const google::protobuf::MessageLite>;

  Feed(const Node& node, HistoryThread& history_thread, Stage stage, net::Connection& connection,
       pb::ReplicaRequest::Subscribe subscription)
      : node_(node),
        history_thread_(history_thread),
        stage_(stage),
        connection_(connection),
        position_(std::move(subscription)) {}

  SectionMask get_sections() const { return position_.sections(); }
  // Such a consumer reads the system records in the shared store, and needs no update of them.
  bool maps_store() const { return position_.maps_store(); }
  // Call right after the Node has published the seal that `event` describes.
  void add_update(EventPointer event);
  // Sends `event` after all states that are published now.
  void add_reply(pb::ReplicaEvent event);
  // Call when the Node has published a snapshot.
  void restart_feed();
  // Returns true if events still wait to be sent.
  bool send_events();
  bool is_writable() const;
  size_t get_backlog_bytes() const { return backlog_bytes_; }

 private:
  struct SharedState {
    std::shared_ptr<const StoreGeneration> generation;
    std::string roots;
    std::string proof;
  };
  struct QueuedEvent {
    EventPointer event;
    size_t size_bytes;
    // The result of an update. A reply has the epoch 0.
    EpochNumber epoch = 0;
    std::string hash{};
    std::optional<SharedState> shared_state{};
  };

  struct EpochRead {
    pb::EncodedEpochsEvent::Epochs epochs;
    bool is_done = false;
  };

  void start_catch_up();
  void continue_catch_up();
  // Sends the next page once it has been read. Returns false if the history does not continue position_.
  bool send_past_deltas();
  QueuedEvent& add_event(EventPointer event);
  // Returns nullopt unless the consumer maps the store.
  std::optional<SharedState> share_published_state();
  void send_shared_state(const SharedState& state, bool is_snapshot);
  void send_event(const pb::ReplicaEvent& event);

  const Node& node_;
  HistoryThread& history_thread_;
  const Stage stage_;
  net::Connection& connection_;
  pb::ReplicaRequest::Subscribe position_;  // With the epoch and hash of the last event sent.
  bool is_started_ = false;
  std::optional<EpochState> catch_up_target_;
  std::optional<SharedState> shared_catch_up_target_;
  std::shared_ptr<EpochRead> epoch_read_;  // Of the epochs after position_.
  std::optional<SnapshotEncoder> encoder_;
  std::deque<QueuedEvent> backlog_;  // Follows catch_up_target_.
  size_t backlog_bytes_ = 0;
  StoreWriter store_;
  uint64_t oldest_generation_ = 0;  // No unsent state is in an earlier one.
  net::SharedEpochSender epoch_sender_;
};

}  // namespace clustermap::replica
