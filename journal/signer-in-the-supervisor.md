# Hosting the signer in the supervisor
