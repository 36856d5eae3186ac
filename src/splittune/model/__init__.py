"""A transformers checkpoint split into a phone part and a shard part, with LoRA on both."""
