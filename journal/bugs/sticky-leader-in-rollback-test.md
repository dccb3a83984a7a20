# A test could not move etcd's leadership

`test_rollback_in_place_after_a_kill_is_noticed` needs `consensus-1` as a follower, and killed it whenever it led. With the third member stopped, it won nine elections in a row in 2 of 5 runs,
probably because a former leader has the longest log. Restarting the other member afterwards did not help: 3 of 8 runs still had nine. Now the third member returns for the election, and 8 of 8 runs passed. The assertions are unchanged.
