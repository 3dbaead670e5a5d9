<clickhouse>
  <!-- The embedded build defaults to 2, 1 and 2 threads, with which merges fall behind inserts. -->
  <background_pool_size>16</background_pool_size>
  <background_common_pool_size>8</background_common_pool_size>
  <background_schedule_pool_size>128</background_schedule_pool_size>
  <os_threads_nice_value_merge_mutate>1</os_threads_nice_value_merge_mutate>
  <!-- The memory balloon shrinks on demand, so the machine's free memory is not a limit. -->
  <memory_worker_dynamic_hard_limit>0</memory_worker_dynamic_hard_limit>
  <memory_worker_use_cgroup>0</memory_worker_use_cgroup>
</clickhouse>
