#include <gtest/gtest.h>

#include "protocol/epoch.pb.h"
#include "protocol/local.pb.h"

namespace clustermap {
namespace {

template <typename Message>
Message transfer_message(const Message& message) {
  Message received;
  EXPECT_TRUE(received.ParseFromString(message.SerializeAsString()));
  return received;
}

TEST(TextFieldTest, ReplacesOnlyTheInvalidBytesOfANestedField) {
  pb::ReplicaStatus status;
  status.add_warnings()->set_message("/m\xe9mbre/\xc3\xa9/\xc3");
  EXPECT_EQ(transfer_message(status).warnings(0).message(), "/m?mbre/\xc3\xa9/?");
}

TEST(TextFieldTest, CoversRepeatedFieldsAndLongText) {
  pb::Revocations revocations;
  revocations.add_subjects(std::string(100'000, '\xff'));
  EXPECT_EQ(transfer_message(revocations).subjects(0), std::string(100'000, '?'));
}

TEST(TextFieldTest, LeavesBytesFieldsUnchanged) {
  pb::Write write;
  write.set_key("\xff");
  EXPECT_EQ(transfer_message(write).key(), "\xff");
}

}  // namespace
}  // namespace clustermap
