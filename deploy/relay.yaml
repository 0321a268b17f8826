# /etc/auditmesh/relay.yaml. Each key is a flag of `auditmesh relay`.
# The systemd unit supplies state.
genesis: /etc/auditmesh/genesis.json
metrics: 127.0.0.1:7702

# The name and port at which others reach this machine. Providers must list exactly this.
address: relay.example.org:7700

# max-providers: 200

# Bytes a second for downloads, uploads and jobs. Challenges never wait for it.
# rate: 10MB

# Bytes forwarded in a calendar month. Each is received once and sent once.
# monthly-traffic: 5TB
