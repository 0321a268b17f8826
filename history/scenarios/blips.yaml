# One even split in each epoch, from a quarter of the time to answer to nearly twice it.
real: true
auditors: 10
providers: 8
items: 80
epochs: 17
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 2 + 2074ms, until: start 2 + 2224ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 3 + 2111ms, until: start 3 + 2411ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 4 + 2148ms, until: start 4 + 2598ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 5 + 2185ms, until: start 5 + 2785ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 6 + 2222ms, until: start 6 + 2972ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 7 + 2259ms, until: start 7 + 3159ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 8 + 2296ms, until: start 8 + 3446ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 9 + 2333ms, until: start 9 + 2483ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 10 + 2370ms, until: start 10 + 2670ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 11 + 2407ms, until: start 11 + 2857ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 12 + 2444ms, until: start 12 + 3044ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 13 + 2481ms, until: start 13 + 3231ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 14 + 2518ms, until: start 14 + 3418ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 15 + 2555ms, until: start 15 + 3705ms}
