"""Split federated LoRA fine-tuning."""
