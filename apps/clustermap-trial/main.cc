#include "client/trial/trial_helper.h"

int main() { return clustermap::client::run_trial_helper(); }
