#include "feed/admission.h"

#include <gtest/gtest.h>

#include "feed/access_query.h"
#include "feed/rack_authority.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "records/record_set.h"

namespace clustermap::feed {
namespace {

using Kind = Identity::Kind;

constexpr std::string_view kQuarantinedValue = "quarantined";

class Admission : public testing::Test {
 protected:
  Admission() {
    decode_hook = [](const char* /*kind*/, std::string_view value) { return value != kQuarantinedValue; };
  }
  ~Admission() override { decode_hook = nullptr; }
};

TEST_F(Admission, QuarantinedRecordIsNoDenial) {
  for (const Kind kind : {Kind::kClient, Kind::kDaemon, Kind::kAgent, Kind::kRelay}) {
    const Identity identity{.kind = kind, .name = "name"};
    RecordSet records;
    const auto get_error_code = [&] {
      const Status status =
          kind == Kind::kRelay ? check_relay_listed(records, identity.name) : authorize_identity(records, identity, 0);
      return status.error().code;
    };
    records.put_record(make_identity_key(identity), "malformed");
    EXPECT_EQ(get_error_code(), ErrorCode::kUnauthenticated);
    records.put_record(make_identity_key(identity), kQuarantinedValue);
    EXPECT_EQ(get_error_code(), ErrorCode::kUnavailable);
  }
}

TEST_F(Admission, RelayThatCannotDecodeItsRackAdmitsNobody) {
  RecordSet records;
  records.put_record(map::make_relay_key("top"), kQuarantinedValue);
  EXPECT_FALSE(check_downstream_rack(records, "top", {.name = "vm"}));
  EXPECT_TRUE(check_downstream_rack(records, "", {.name = "vm"}));
}

TEST_F(Admission, VerdictRefusesARemovedRelay) {
  EpochState state{.epoch = 2};
  const pb::AccessQuery query = encode_access_query({.kind = Kind::kRelay, .name = "edge"}, /*epoch=*/1);
  EXPECT_NE(find_access_refusal(state, query), "");
  fb::RelayT relay;
  relay.name = "edge";
  relay.address = "192.0.2.1:1";
  state.records.put_record(map::make_relay_key(relay.name), map::encode_record(relay));
  EXPECT_EQ(find_access_refusal(state, query), "");
}

}  // namespace
}  // namespace clustermap::feed
