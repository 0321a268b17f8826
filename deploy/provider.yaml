# /etc/auditmesh/provider.yaml. Each key is a flag of `auditmesh provider serve`.
# The systemd unit supplies key and state.
genesis: /etc/auditmesh/genesis.json
listen: ":7500"
metrics: 127.0.0.1:7502

# The store: a folder that the user auditmesh-provider owns, or in its place a bucket, whose keys go in provider.env.
dir: /srv/items
# bucket: https://s3.example.org/items

# Jobs at once, if your record says --runs-jobs.
# jobs: 2

# Limits on downloads: bytes a second, and bytes in a calendar month. Audits are never limited.
# download-rate: 2MB
# monthly-downloads: 500GB

# Bytes a second for new copies.
# receive-rate: 5MB

# How often every byte is read, to find damage. A bucket is read only if this is set.
# scrub-every: 30d

# Private networks that the auditors and other providers may be in.
# allow: [10.0.0.0/8]
