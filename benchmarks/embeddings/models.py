"""Embeds texts on the CPU, as the normalized mean of their token embeddings."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from tokenizers import Tokenizer

BATCH_SIZE = 64
MAX_TOKEN_COUNT = 96

Vectors = NDArray[np.float32]
Tokens = NDArray[np.int64]


def normalize_rows(rows: Vectors) -> Vectors:
    return np.asarray(rows / np.linalg.norm(rows, axis=1, keepdims=True), np.float32)


@dataclass
class Model:
    name: str
    # Takes token ids and their attention mask, and returns the embedding of each token.
    embed_tokens: Callable[[Tokens, Tokens], Vectors]

    def embed_texts(self, texts: list[str], thread_count: int) -> Vectors:
        tokenizer = Tokenizer.from_file(hf_hub_download(self.name, "tokenizer.json"))
        tokenizer.enable_padding(pad_id=tokenizer.token_to_id("<pad>") or 0)
        tokenizer.enable_truncation(MAX_TOKEN_COUNT)

        def embed_batch(indexes: NDArray[np.intp]) -> Vectors:
            encodings = tokenizer.encode_batch([texts[index] for index in indexes])
            mask = np.array([encoding.attention_mask for encoding in encodings])
            states = self.embed_tokens(np.array([encoding.ids for encoding in encodings]), mask)
            return normalize_rows(np.einsum("btd,bt->bd", states, mask.astype(np.float32)))

        # Texts of similar length need little padding.
        order = np.argsort([len(text) for text in texts], kind="stable")
        batches = np.split(order, range(BATCH_SIZE, len(texts), BATCH_SIZE))
        with ThreadPoolExecutor(thread_count) as executor:
            return np.vstack(list(executor.map(embed_batch, batches)))[np.argsort(order)]


def load_minilm() -> Model:
    name = "Xenova/all-MiniLM-L6-v2"
    onnxruntime.disable_telemetry_events()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    model_file = hf_hub_download(name, "onnx/model_quantized.onnx")
    session = onnxruntime.InferenceSession(model_file, options)

    def embed_tokens(ids: Tokens, mask: Tokens) -> Vectors:
        inputs = {"input_ids": ids, "attention_mask": mask, "token_type_ids": 0 * ids}
        return np.asarray(session.run(None, inputs)[0])

    return Model(name, embed_tokens)


def load_mpnet() -> Model:
    # requirements.txt omits these large packages.
    import torch
    from transformers import AutoModel

    name = "sentence-transformers/all-mpnet-base-v2"
    torch.set_num_threads(1)
    network = AutoModel.from_pretrained(name).to(torch.bfloat16).eval()

    def embed_tokens(ids: Tokens, mask: Tokens) -> Vectors:
        with torch.inference_mode():
            output = network(input_ids=torch.tensor(ids), attention_mask=torch.tensor(mask))
            return np.asarray(output.last_hidden_state.float())

    return Model(name, embed_tokens)
